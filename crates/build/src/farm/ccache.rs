//! The farm runs a compile without ccache. That gives the same object only if ccache would pass the command
//! on unchanged, so ccache is asked for its settings, and any that is not known to be harmless keeps the step here.

use std::{cell::OnceCell, env, fs, process::Command};

use ahash::AHashMap;

use super::{
    paths::{self, has},
    variables::find_program,
};

/// These say only where results are kept, and when one is used.
const HARMLESS: &str = "cache_dir compiler_check compression compression_level debug debug_dir debug_level \
    depend_mode direct_mode disable extra_files_to_hash file_clone hard_link hash_dir \
    ignore_headers_in_manifest ignore_options inode_cache limit_multiple log_file max_files max_size \
    namespace pch_external_checksum read_only read_only_direct recache remote_only remote_storage reshare \
    secondary_storage sloppiness stats stats_log temporary_dir";
/// The same, as a command may set them.
const HARMLESS_VARIABLES: &str = "CPP2 DEPEND DIR HASHDIR MAXSIZE NOHASHDIR SLOPPINESS";

#[derive(Default)]
pub struct Ccache {
    /// The ccache that each word of a command starts, if any.
    programs: AHashMap<String, Option<String>>,
    /// Why its settings keep compiles here, if they do.
    objection: OnceCell<Option<String>>,
}

impl Ccache {
    /// Why ccache could make another object of this line than the compiler alone would.
    pub fn objection(&mut self, line: &str, build_folder: &str) -> Option<String> {
        let words = line.split(|it: char| it.is_whitespace() || "\"';&|()".contains(it));
        let mut words = words.filter(|it| !it.is_empty() && !it.starts_with('-'));
        let program = words.find_map(|it| self.program(it, build_folder))?;
        if let Some((name, _)) = words.next().and_then(|it| it.split_once('=')) {
            return Some(format!(
                "it gives ccache the setting {name}, which may change its output"
            ));
        }
        let names = line.split("CCACHE_").skip(1).filter_map(|it| Some(it.split_once('=')?.0));
        if let Some(name) = names.into_iter().find(|it| !has(HARMLESS_VARIABLES, it)) {
            return Some(format!("it gives ccache CCACHE_{name}, which may change its output"));
        }
        self.objection.get_or_init(|| ask(&program, build_folder)).clone()
    }

    fn program(&mut self, word: &str, build_folder: &str) -> Option<String> {
        let name = paths::split(word).1;
        (name == "ccache" || kiln_command::Known::is_in_toolchain(name)).then_some(())?;
        let find = || {
            let path = match word.contains('/') {
                true => paths::join(build_folder, word),
                false => find_program(word, &env::var("PATH").ok()?)?,
            };
            let real = fs::canonicalize(path).ok().filter(|it| it.ends_with("ccache"))?;
            real.into_os_string().into_string().ok()
        };
        self.programs.entry(word.into()).or_insert_with(find).clone()
    }
}

fn ask(program: &str, build_folder: &str) -> Option<String> {
    let answer = Command::new(program).arg("-p").current_dir(build_folder).output();
    match answer.ok().filter(|it| it.status.success()) {
        Some(answer) => harmful_setting(&String::from_utf8_lossy(&answer.stdout))
            .map(|it| format!("ccache has the setting {it}, which may change its output")),
        None => Some(format!("{program} does not say what its settings are")),
    }
}

/// Each line is `(origin) name = value`.
fn harmful_setting(settings: &str) -> Option<&str> {
    let changed = settings.lines().filter(|it| !it.starts_with("(default)"));
    let pairs = changed.filter_map(|it| it.split_once(" = "));
    let mut pairs =
        pairs.map(|(before, value)| (before.rsplit(' ').next().unwrap_or(before), value));
    let is_harmless = |(name, value): &(&str, &str)| {
        has(HARMLESS, name)
            || value.is_empty()
            || (*name, *value) == ("run_second_cpp", "true")
            || *name == "prefix_command" && has("distcc icecc", paths::split(value).1)
    };
    pairs.find(|it| !is_harmless(it)).map(|it| it.0)
}

#[test]
fn only_settings_that_leave_the_command_alone_are_harmless() {
    let usual = "(default) base_dir = \n(/a b/ccache.conf) max_size = 9G\n(environment) prefix_command = distcc\n";
    assert_eq!(harmful_setting(usual), None);
    for name in ["base_dir", "compiler", "prefix_command", "of_a_later_release"] {
        assert_eq!(harmful_setting(&format!("{usual}(environment) {name} = /x\n")), Some(name));
    }
}
