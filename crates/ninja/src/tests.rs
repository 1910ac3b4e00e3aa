//! The expected commands are what `ninja -t commands` prints for the same files.

use std::{fmt::Write, io};

use kiln_fuzz::{damaged, fuzz, split};

use crate::{Depfile, Deps, Manifest, Result, canonical};

const RULE: &str = "rule r\n  command = [$x] $in > $out\n";

/// Reads several files, which are separated by `---\n` and called `0`, `1` and so on.
fn read(text: impl AsRef<[u8]>) -> Result<Manifest> {
    let files = split(text.as_ref(), b"---\n");
    Manifest::read("0", &mut |name| {
        let file = name.parse().ok().and_then(|index: usize| files.get(index));
        file.map(|file| file.to_vec()).ok_or(io::ErrorKind::NotFound.into())
    })
}

fn commands(manifest: &Manifest) -> Result<Vec<String>> {
    let edges = manifest.order(&manifest.defaults()?)?.into_iter();
    let edges = edges.filter(|&edge| !manifest.edge(edge).is_phony());
    edges.map(|edge| Ok(manifest.command(edge)?.line)).collect()
}

/// `text` follows [`RULE`], so its first line is the third.
#[track_caller]
fn check(text: &str, expected: &[&str]) {
    let text = [RULE, text].concat();
    assert_eq!(commands(&read(&text).unwrap()).unwrap(), expected);
    let from_windows = text.replace('\n', "\r\n").replace("---\r", "---");
    assert_eq!(commands(&read(from_windows).unwrap()).unwrap(), expected);
}

#[track_caller]
fn refuse(text: impl AsRef<[u8]>, start: &str) {
    let manifest = read([RULE.as_bytes(), text.as_ref()].concat());
    let error = manifest.and_then(|it| commands(&it)).unwrap_err().to_string();
    assert!(error.starts_with(start), "{error}");
}

#[test]
fn a_rule_is_expanded_last_and_all_else_where_it_stands() {
    check("x = 1\nbuild a: r\nx = 2\n", &["[2]  > a"]);
    check("x = 1\nbuild a$y: r\n y = q\n x = $y$x\nx = 2\n", &["[1]  > aq"]);
    check("x = 1\nx = $x$x\nbuild a: r\n x = 0\n x = ${x}3\n", &["[113]  > a"]);
    check("build a: r\n command = own $out\n", &["own "]);
    check("x.y = 1\nx = $x.y${x.y}\nbuild a: r\n", &["[.y1]  > a"]);
}

#[test]
fn a_file_s_variable_hides_a_rule_s_only_from_an_edge_that_sets_nothing() {
    let rule = "description = F\nrule s\n command = $description\n description = R\n";
    let edges = "build a: s\nbuild b: s\n z = 1\nsubninja 1\n---\nbuild c: s\n";
    check(&[rule, edges].concat(), &["F", "R", "R"]);
    check(&["rspfile = F\nrule s\n command = $rspfile\n", edges].concat(), &["F", "", ""]);
}

#[test]
fn a_subninja_has_a_scope_of_its_own_and_an_include_has_not() {
    let rest = " 1\nbuild b: r\n---\nx = ${x}2\nbuild a: r\n";
    check(&["x = 1\ninclude", rest].concat(), &["[12]  > a", "[12]  > b"]);
    check(&["x = 1\nsubninja", rest].concat(), &["[12]  > a", "[1]  > b"]);
    check("subninja 1\nbuild b: r\n---\nrule r\n command = in\nbuild a: r\n", &["in", "[]  > b"]);
}

#[test]
fn escapes_comments_and_continued_lines_are_understood() {
    check("x = $ a $\n    b$$ # $: \nbuild a: r\n", &["[ a b$ # : ]  > a"]);
    check(
        "build $\n a$ b $\n : $\n r c$:d $\n\n# no\n  # no\n x = 1\n  \n",
        &["[1] 'c:d' > 'a b'"],
    );
    check("build it's é a+b: r\n", &[r"[]  > 'it'\''s' 'é' a+b"]);
    assert!(read(b"# caf\xe9\n").is_ok());
}

#[test]
fn only_explicit_paths_are_in_a_command_but_all_are_built() {
    let edges = "build a | i: r b | c || d |@ v\nbuild c: r\nbuild d: r\nbuild v: r a\ndefault i\n";
    check(edges, &["[]  > c", "[]  > d", "[] b > a", "[] a > v"]);
    check("build a: phony a\nbuild b: r ./x/../a\n", &["[] a > b"]);
}

#[test]
fn a_path_has_one_spelling() {
    let pairs = [("a/../b//c/./", "b/c"), ("../a/../../b", "../../b"), ("a/..", "."), ("//", "/")];
    for (path, expected) in pairs.into_iter().chain([("/../y", "/../y"), (".a/..b", ".a/..b")]) {
        assert_eq!(canonical(path), expected);
    }
}

#[test]
fn the_names_of_files_are_not_quoted() {
    let text = "pool p\n depth = 2\nrule r\n command = cc @$rspfile\n rspfile = $out.rsp\n \
        rspfile_content = $in_newline\n depfile = $out.d\n deps = gcc\n restat = 0\n pool = p\n\
        build a$ b: r c d$ e\n";
    let manifest = read(text).unwrap();
    let command = manifest.command(manifest.edge_ids().next().unwrap()).unwrap();
    assert_eq!(command.line, "cc @'a b'.rsp");
    assert_eq!(command.response_file, Some(("a b.rsp".into(), "c\n'd e'".into())));
    assert_eq!((command.depfile.as_deref(), command.deps), (Some("a b.d"), Deps::Gcc));
    assert!(command.restat && !command.generator);
    assert_eq!(manifest.pools()[manifest.edges()[0].pool().unwrap()].depth, 2);
}

#[test]
fn a_fault_is_named_with_its_file_and_line() {
    refuse("build a: s\n", "0:3: unknown build rule 's'");
    refuse("build a: r\ninclude 1\n---\n\nbuild ./a: r\n", "1:2: multiple rules generate a");
    refuse("build a: r\n\n x = 1\n", "0:5: this line is indented");
    refuse("build a: r\n\tx = 1\n", "0:4: expected a statement, but found a tab");
    refuse("build a: r", "0:3: expected the end of the line, but found the end of the file");
    refuse("build a: r || b | c\n", "0:3: expected the end of the line, but found '|'");
    refuse("x = a $\n $(b)\n", "0:4: bad $-escape");
    refuse("x = a\rb\n", "0:3: expected the end of the line, but found a carriage return");
    refuse("\nx = \0\n", "0:4: it has a NUL byte");
    refuse("include 1\n---\n\u{feff}\n", "1:1: it begins with a byte order mark");
    refuse(b"build \xe9: r\n", r"0:3: the path '\xe9' is not UTF-8");
    refuse(b"x = \xe9\nbuild a: r\n", "0:4: its command is not UTF-8");
    refuse("build $none: r\n", "0:3: a path is empty");
    refuse("rule r\n command = x\n", "0:3: duplicate rule 'r'");
    refuse("rule s\n command = x\n flags = y\n", "0:5: a rule cannot set 'flags'");
    refuse("rule s\n command = x\n rspfile = y\n", "0:3: the rule needs both");
    refuse("pool p\n depth = -1\n", "0:3: the pool's depth is negative");
    refuse("build a: r\n pool = p\n", "0:3: unknown pool name 'p'");
    refuse("build a: r\n dyndep = d\n", "0:3: dyndep 'd' is not an input");
    refuse("build all: r\ndefault al\n", "0:4: unknown target 'al', did you mean 'all'?");
    refuse("ninja_required_version = 1.99\n", "0:3: ninja_required_version is 1.99");
    refuse("include 7\n", "0:3: loading '7'");
}

#[test]
fn cycles_are_named() {
    refuse("build a: r b\nbuild b: r a\n", "0:3: dependency cycle: a -> b -> a");
    refuse("build t: r c\nbuild b c: r a\nbuild a: r b\n", "0:4: dependency cycle: b -> a -> b");
    refuse("subninja 1\n---\ninclude 1\n", "1:1: '1' includes itself");
    let rule = "rule s\n command = $depfile\n depfile = $command\nbuild a: s\n";
    refuse(rule, "0:6: cycle in rule variables: command -> depfile -> command");
}

#[test]
fn a_small_file_cannot_fill_the_memory_or_the_stack() {
    refuse(["x = 12345678\n", &"x = $x$x\n".repeat(60)].concat(), "0:27: a value expands to more");
    let mut chain = RULE.to_owned();
    (0..100_000).for_each(|link| writeln!(chain, "build {link}: r {}", link + 1).unwrap());
    assert_eq!(commands(&read(chain).unwrap()).unwrap().len(), 100_000);
}

#[test]
fn a_target_may_be_named_by_its_source() {
    let manifest = read([RULE, "build a.o: r a.c\n"].concat()).unwrap();
    assert_eq!(manifest.target("./a.c^").ok(), manifest.find("a.o"));
    assert_eq!(manifest.target("a.o^").unwrap_err().message, "nothing is built from 'a.o'");
}

const USES_DYNDEP: &str = "build a: r || d\n dyndep = d\nbuild b: r || d\n dyndep = d\ndefault a\n";
const DYNDEP: &str =
    "ninja_dyndep_version = 1.0\nbuild a: dyndep | m\nbuild b | ./m: dyndep\n restat = 1\n";

#[test]
fn a_dyndep_file_adds_inputs_and_outputs() {
    let apply = |text: &str| {
        let mut manifest = read([RULE, USES_DYNDEP].concat())?;
        for _ in 0..2 {
            manifest.apply_dyndep(manifest.target("d")?, text.as_bytes())?;
        }
        assert_eq!(manifest.edges()[0].implicit_inputs(), [manifest.target("m")?]);
        assert!(manifest.command(manifest.edge_ids().next_back().unwrap())?.restat);
        commands(&manifest)
    };
    assert_eq!(apply(DYNDEP).unwrap(), ["[]  > b", "[]  > a"]);
    for (from, to, start) in [
        ("1.0", "2", "d:1: ninja_dyndep_version must be 1"),
        ("build a: dyndep | m\n", "", "0:3: 'a' not mentioned"),
        ("build a", "build z", "d:2: no edge that makes 'z'"),
        ("build a", "build b", "d:3: multiple statements for 'b'"),
        ("./m", "a", "d:3: multiple rules generate a"),
    ] {
        let error = apply(&DYNDEP.replace(from, to)).unwrap_err().to_string();
        assert!(error.starts_with(start), "{error}");
    }
}

const DEPFILE: &str = "a.o b.o : a\\ b.c \\\r\n c\\#$$.h C:\\d\\e.h f\\\\ c\\#$$.h\n\nc\\#$$.h:\n";

#[test]
fn a_depfile_is_read_as_compilers_write_it() {
    let depfile = Depfile::parse(DEPFILE.as_bytes()).unwrap();
    assert_eq!(depfile.outputs, ["a.o", "b.o"]);
    assert_eq!(depfile.inputs, ["a b.c", "c#$.h", r"C:\d\e.h", r"f\\"]);
    assert_eq!(Depfile::parse(br"a: b | c;d e\|f").unwrap().inputs, ["b", "c", "d", r"e\|f"]);
    assert_eq!(Depfile::parse(b" \n"), Ok(Depfile::default()));
    assert!(Depfile::parse(b"a b\n").is_err() && Depfile::parse(b"a: b\nb: c\n").is_err());
}

#[test]
fn fuzz_ninja() {
    let rest = "x = $ a$\n b\npool p\n depth = 1\nsubninja 3\nbuild c | e: s ${x} | a || b |@ v\n";
    let rule = "rule s\n command = $rspfile\n rspfile = $out\n rspfile_content = $in_newline\n";
    let first = [RULE, rule, USES_DYNDEP, rest].concat();
    let valid = [&first, DYNDEP, DEPFILE, "build v: phony ../c\n pool = p\n"].join("---\n");
    let seeds = (0..2_000).map(|seed| damaged(valid.as_bytes(), seed));
    fuzz("ninja", seeds.chain([valid.clone().into()]), &["refused", "read"], |input| {
        let files = split(input, b"---\n");
        _ = files.get(2).map(|text| Depfile::parse(text));
        let Ok(mut manifest) = read(input) else { return "refused" };
        let dyndep = manifest.edges().iter().find_map(|edge| edge.dyndep());
        _ = dyndep.zip(files.get(1)).map(|(file, text)| manifest.apply_dyndep(file, text));
        manifest.edge_ids().for_each(|edge| _ = manifest.command(edge));
        for path in manifest.paths.keys() {
            assert_eq!(canonical(path), **path);
        }
        if commands(&manifest).is_ok() { "read" } else { "refused" }
    });
}
