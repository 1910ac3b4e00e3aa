//! A `Result` fails its task, however its type is spelt.

use std::{fmt, result::Result as Outcome};

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
struct Burnt;

impl fmt::Display for Burnt {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("it is burnt")
    }
}

impl std::error::Error for Burnt {}

type Cooked<T> = Outcome<T, Burnt>;

/// Has only the name of the standard type.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Result(u8);

#[kiln::task]
async fn by_alias(is_burnt: bool) -> Cooked<u8> {
    if is_burnt { Err(Burnt) } else { Ok(7) }
}

#[kiln::task]
async fn by_import() -> Outcome<u8, Burnt> {
    Err(Burnt)
}

#[kiln::task]
async fn by_associated_type() -> <Option<Cooked<u8>> as IntoIterator>::Item {
    Err(Burnt)
}

#[kiln::task]
async fn namesake() -> Result {
    Result(7)
}

#[kiln::test]
async fn an_error_fails_its_task_under_any_alias() {
    for ended in [by_alias(true).await, by_import().await, by_associated_type().await] {
        assert!(ended.unwrap_err().to_string().contains("it is burnt"));
    }
    assert_eq!(by_alias(false).await.unwrap(), 7);
    assert_eq!(namesake().await.unwrap(), Result(7));
}
