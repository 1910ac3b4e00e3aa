//! Tells the secrets in a private file from its settings.
//!
//! `DEBUG=true` and `BOARD=stm32f4` turn up all over a build folder. If they counted, every compile
//! would run on this machine.

/// A shorter value turns up by chance, or is a word such as `false`.
const MIN_VALUE_BYTES: usize = 6;
/// So much of a longer value gives it away.
const MAX_VALUE_BYTES: usize = 256;
const MIN_TOKEN_BYTES: usize = 16;
/// How the names of secrets end.
const SECRET_NAMES: &str =
    "auth credential credentials key pass passphrase passwd password pin pw pwd salt secret token";

/// The values that are named as secrets are, or look random, in any of the usual forms:
/// `NAME=value`, `"name": "value"`, `name value`, `<name>value<` and `//user:value@`.
pub fn secret_values(text: &[u8]) -> Vec<&[u8]> {
    let mut values = Vec::new();
    for line in text.split(|it| b"\r\n".contains(it)).map(<[u8]>::trim_ascii) {
        let is_comment = line.starts_with(b"#");
        for (at, sign) in line.iter().enumerate().filter(|it| b"=:> \t".contains(it.1)) {
            let before = &line[at.saturating_sub(MAX_VALUE_BYTES)..at];
            let after = line[at + 1..line.len().min(at + 1 + MAX_VALUE_BYTES)].trim_ascii_start();
            let name = last_name(before);
            let ending = name.trim_end_matches(|it: char| !it.is_ascii_alphabetic());
            let is_named = SECRET_NAMES.split(' ').any(|it| ending.ends_with(it));
            let is_hinted = SECRET_NAMES.split(' ').any(|it| name.split('_').any(|own| own == it));
            // In prose, any word may follow "password".
            let is_assigned = !is_comment && (!sign.is_ascii_whitespace() || name == "password");
            values.extend(readings(after).into_iter().filter(|value| {
                let is_in_url = *sign == b':'
                    && !value.starts_with(b"/")
                    && after.get(value.len()) == Some(&b'@');
                value.len() >= MIN_VALUE_BYTES
                    && (is_assigned && (is_named || is_in_url)
                        || (is_named || is_hinted) && is_one_word(value) && is_distinct(value)
                        || looks_random(value))
            }));
        }
    }
    values
}

/// Whether a text could not have it by chance.
pub fn is_distinct(value: &[u8]) -> bool {
    let digits = value.iter().filter(|it| it.is_ascii_digit()).count();
    let letters = value.iter().filter(|it| is_significant(**it)).count() - digits;
    letters + digits >= if letters > 0 && digits > 0 { 8 } else { MIN_TOKEN_BYTES }
}

/// The long runs of letters and digits, such as keys are made of.
pub fn tokens(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split(|it| !is_significant(*it)).filter(|word| {
        word.len() >= MIN_TOKEN_BYTES
            && word.iter().any(u8::is_ascii_digit)
            && word.iter().any(u8::is_ascii_alphabetic)
    })
}

/// Whether a byte is part of a letter or a digit. Quoting and escaping leave those alone.
pub fn is_significant(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || !byte.is_ascii()
}

fn last_name(text: &[u8]) -> String {
    let mut words = text.rsplit(|it| !it.is_ascii_alphanumeric() && *it != b'_');
    String::from_utf8_lossy(words.find(|it| !it.is_empty()).unwrap_or_default()).to_lowercase()
}

/// Where a value ends depends on the file's format, so this gives each possibility.
fn readings(text: &[u8]) -> Vec<&[u8]> {
    match text {
        [quote @ (b'"' | b'\''), rest @ ..] => rest.split(|it| it == quote).take(1).collect(),
        _ => {
            let up_to = |ends: &str| text.split(|it| ends.as_bytes().contains(it)).next();
            ["#", " \t", " \t\"&',:;<@}"]
                .into_iter()
                .filter_map(up_to)
                .map(<[u8]>::trim_ascii)
                .collect()
        }
    }
}

/// Whether it is no sentence, flag, path or address.
fn is_one_word(value: &[u8]) -> bool {
    value.first().is_some_and(|it| !b"-./~".contains(it))
        && !value.iter().any(|it| b" \t:".contains(it))
}

/// Whether it keeps changing between small letters, capitals and digits, as no name does.
fn looks_random(value: &[u8]) -> bool {
    let is_change = |pair: &&[u8]| {
        pair[0].is_ascii_lowercase() && pair[1].is_ascii_digit()
            || pair[0].is_ascii_digit() && pair[1].is_ascii_alphabetic()
    };
    is_one_word(value)
        && value.len() >= 8
        && !value.windows(2).any(|it| it[0] == b'=' && it[1] != b'=')
        && value.iter().any(u8::is_ascii_uppercase)
        && value.iter().any(u8::is_ascii_lowercase)
        && value.windows(2).filter(is_change).count() >= 3
}

#[test]
fn a_secret_is_found_in_each_usual_form_and_a_setting_is_not() {
    let secrets = [
        "DB_PASSWORD=sword-fish # ours",
        "export apiKey2='sword-fish'\r\n",
        r#"{"user":"me","password" : "sword-fish"}"#,
        "  token: sword-fish",
        "URL=postgres://me:sword-fish@host/db",
        "DB=Server=a;Pwd=sword-fish;Port=1",
        "machine a login me password sword-fish",
        "<secret>sword-fish</secret>",
    ];
    for text in secrets {
        assert!(secret_values(text.as_bytes()).contains(&&b"sword-fish"[..]), "{text}");
    }
    assert!(secret_values(b"DB=Zq7Xk-29fLm4Pw").contains(&&b"Zq7Xk-29fLm4Pw"[..]));
    let settings = "DEBUG=true\nUSE_AUTH=false\nHOST=localhost\nTYPE=RelWithDebInfo\n\
        export TARGET=riscv64gc-unknown-linux-gnu2x\nBOARD=STM32F407xx\nLANG=en_US.UTF-8\n\
        CFLAGS=-O2 -mavx512vl\nKEY_FILE=/etc/tls2/server\nAUTH_URL=https://example.com/v2\n\
        AUTHOR=Somebody\nTOKEN_TTL=360000\n# The password should be long";
    assert_eq!(secret_values(settings.as_bytes()).concat().escape_ascii().to_string(), "");
}
