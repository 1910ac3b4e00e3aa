//! Splits a shell's command line into its commands and their words, as far as that is certain.

/// The commands of a line, each as its words, without quotes or redirections. Variables and patterns
/// are left as they are written. `None` if the line may run anything besides these.
pub fn commands_in(line: &str) -> Option<Vec<Vec<String>>> {
    let (mut commands, mut words, mut is_redirected) = (Vec::new(), Vec::new(), false);
    let mut rest = line;
    loop {
        rest = rest.trim_start_matches([' ', '\t']);
        let after_number = rest.trim_start_matches(|it: char| it.is_ascii_digit());
        if after_number.starts_with("<<") || rest.starts_with('#') {
            return None;
        } else if let Some(after) = after_number.strip_prefix(['<', '>']) {
            (rest, is_redirected) = (after.strip_prefix(['>', '&', '|']).unwrap_or(after), true);
        } else if rest.is_empty() || rest.starts_with(SEPARATORS) {
            if is_redirected {
                return None;
            }
            commands.extend((!words.is_empty()).then(|| std::mem::take(&mut words)));
            let Some(after) = rest.get(1..) else { return Some(commands) };
            rest = after;
        } else {
            let word = take_word(&mut rest)?;
            words.extend((!std::mem::take(&mut is_redirected)).then_some(word));
        }
    }
}

const SEPARATORS: [char; 6] = [';', '&', '|', '(', ')', '\n'];

fn take_word(text: &mut &str) -> Option<String> {
    let (mut word, mut quote, mut letters) = (String::new(), None, text.chars());
    loop {
        *text = letters.as_str();
        let Some(letter) = letters.next() else { return quote.is_none().then_some(word) };
        match (quote, letter) {
            _ if quote == Some(letter) => quote = None,
            (Some('\''), _) => word.push(letter),
            (_, '`') => return None,
            (_, '$') if letters.as_str().starts_with(['(', '\'']) => return None,
            (Some(_), '\\') if !letters.as_str().starts_with(['"', '\\', '$', '`', '\n']) => {
                word.push(letter)
            }
            (_, '\\') => word.push(letters.next().filter(|&it| it != '\n')?),
            (None, '"' | '\'') => quote = Some(letter),
            (None, ' ' | '\t' | '<' | '>') => return Some(word),
            (None, _) if SEPARATORS.contains(&letter) => return Some(word),
            _ => word.push(letter),
        }
    }
}

#[test]
fn a_line_is_split_as_a_shell_would_or_not_at_all() {
    let split = |line| Some(Vec::from_iter(commands_in(line)?.iter().map(|it| it.join("·"))));
    let line = r#": && cc -DA="\"x; y\"" '-DB=$(c)' -I"a b"/c\ d "\n\$O" 2>&1 >'l g'|(tee<a x)"#;
    assert_eq!(split(line).unwrap(), [":", r#"cc·-DA="x; y"·-DB=$(c)·-Ia b/c d·\n$O"#, "tee·x"]);
    for line in ["cc `ls`", "cc \"$(ls)\"", "cat <<E", "cat <(ls)", "cc 'a", "cc #'\nls #'"] {
        assert_eq!(split(line), None, "{line}");
    }
}
