//! Reads a workload file. `bench/README.md` has the format.

use std::{
    collections::HashMap,
    fs::File,
    io::{BufReader, Read},
    path::Path,
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Deserializer, de::Error as _};

use crate::{
    Error,
    recipe::Recipe,
    sources::{SourceFile, Sources},
    task::{self, Input, Task},
};

/// A workload in which every id names an object.
pub struct Workload {
    pub objects: HashMap<Arc<str>, Content>,
    pub jobs: Vec<Job>,
}

/// How to make one object.
pub enum Content {
    Blob(Arc<Recipe>),
    Tree(Sources),
}

impl Content {
    /// Whether it has no base, with which it would share most of its chunks.
    pub fn is_original(&self) -> bool {
        match self {
            Self::Blob(recipe) => recipe.is_original(),
            Self::Tree(sources) => sources.is_original(),
        }
    }
}

#[derive(Deserialize)]
pub struct Job {
    pub id: String,
    pub user: String,
    #[serde(rename = "at_ms", deserialize_with = "duration")]
    pub at: Duration,
    #[serde(rename = "cancel_at_ms", default, deserialize_with = "optional_duration")]
    pub cancel_at: Option<Duration>,
    pub root: Task,
}

#[derive(Deserialize)]
struct Written {
    objects: Vec<Object>,
    jobs: Vec<Job>,
}

#[derive(Deserialize)]
struct Object {
    id: Arc<str>,
    bytes: Option<u64>,
    #[serde(default)]
    seed: u64,
    base: Option<Arc<str>>,
    edits: Option<Vec<(u64, u64, u64)>>,
    /// A file that is `None` has been deleted from the base.
    files: Option<HashMap<Arc<str>, Option<Arc<SourceFile>>>>,
}

impl Workload {
    pub fn read(path: &Path) -> Result<Self, Error> {
        let file = File::open(path).map_err(|error| error.to_string());
        let workload = file.and_then(|file| Self::parse(BufReader::new(file)));
        workload.map_err(|reason| Error::BadWorkload { path: path.into(), reason })
    }

    fn parse(json: impl Read) -> Result<Self, String> {
        let mut parser = serde_json::Deserializer::from_reader(json);
        parser.disable_recursion_limit();
        let written = Written::deserialize(serde_stacker::Deserializer::new(&mut parser));
        let written = written.and_then(|written| parser.end().map(|()| written));
        let Written { objects, jobs } = written.map_err(|error| error.to_string())?;

        let by_id: HashMap<_, _> = objects.iter().map(|object| (&*object.id, object)).collect();
        for input in jobs.iter().flat_map(|job| &job.root.inputs) {
            if let Input::Object(id) = input
                && !by_id.contains_key(&**id)
            {
                return Err(format!("a task reads `{id}`, which is not among the objects"));
            }
        }
        let entry = |object: &&Object| Ok((object.id.clone(), content(object, &by_id)?));
        Ok(Self { objects: by_id.values().map(entry).collect::<Result<_, String>>()?, jobs })
    }
}

fn content(object: &Object, by_id: &HashMap<&str, &Object>) -> Result<Content, String> {
    let (mut first, mut derived) = (object, Vec::new());
    while let Some(base) = &first.base {
        if derived.len() == by_id.len() {
            return Err(format!("the bases of `{}` go round in a circle", object.id));
        }
        derived.push(first);
        first = by_id.get(&**base).ok_or_else(|| format!("the base `{base}` is not an object"))?;
    }
    if let Some(files) = &first.files {
        let changes = derived.iter().rev().filter_map(|it| it.files.as_ref());
        return Ok(Content::Tree(Sources::new(files, changes)));
    }
    let len_bytes = object.bytes.ok_or_else(|| format!("`{}` has no `bytes`", object.id))?;
    let mut recipe = Recipe::new(len_bytes, first.seed);
    for &(offset, len_bytes, seed) in derived.iter().rev().flat_map(|it| it.edits.iter().flatten())
    {
        recipe.overwrite(offset..offset.saturating_add(len_bytes), seed);
    }
    Ok(Content::Blob(Arc::new(recipe)))
}

fn duration<'de, D: Deserializer<'de>>(input: D) -> Result<Duration, D::Error> {
    task::duration(f64::deserialize(input)?).map_err(D::Error::custom)
}

fn optional_duration<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Duration>, D::Error> {
    Option::deserialize(input)?.map(task::duration).transpose().map_err(D::Error::custom)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TASK_START: &str = r#"{"reads":[],"cpu_ms":0,"out_bytes":0,"salt":1,"stages":[["#;

    fn parse(objects: &str, root: &str) -> Result<Workload, String> {
        let job = format!(r#"{{"id":"j","user":"u","at_ms":0,"root":{root}}}"#);
        Workload::parse(format!(r#"{{"objects":[{objects}],"jobs":[{job}]}}"#).as_bytes())
    }

    #[test]
    fn deep_nesting_needs_neither_a_deep_stack_nor_large_arguments() {
        let depth = 10_000;
        let workload = parse("", &(TASK_START.repeat(depth) + &"]]}".repeat(depth))).unwrap();
        assert!(workload.jobs[0].root.plan.len() < 16 << 10);
    }

    #[test]
    fn a_file_that_cannot_be_replayed_is_refused_with_the_reason() {
        let leaf = format!("{TASK_START}]]}}");
        let circle = r#"{"id":"a","bytes":1,"base":"b"},{"id":"b","bytes":1,"base":"a"}"#;
        for (objects, root, reason) in [
            (circle, leaf.clone(), "circle"),
            (r#"{"id":"a","bytes":1,"base":"b"}"#, leaf.clone(), "`b` is not an object"),
            ("", leaf.replace(r#""reads":[]"#, r#""reads":[["a",0,1]]"#), "reads `a`"),
            ("", leaf.replace(r#""cpu_ms":0"#, r#""cpu_ms":-1"#), "-1 ms"),
        ] {
            let error = parse(objects, &root).err().unwrap();
            assert!(error.contains(reason), "{error}");
        }
    }
}
