//! Tells whether a command may have written the date, as a compiler does for `__TIME__`.
//!
//! A program reads the clock unseen, but its C library must find the time zone before it can format a date. A lookup
//! stops at the first folder that is missing, so a compile is shown every folder on the way to its zone.

use kiln_command::Known;

use crate::Command;

/// Where a C library looks for the zone, without `TZ` and with a zone's name in it.
const USUAL: [&str; 2] = ["etc/localtime", "usr/share/zoneinfo"];
/// A client that points `TZ` at a name of Kiln's own, as `kiln ninja` does, judges that lookup itself.
const OWN_PREFIX: &str = "/.kiln-";
/// Glibc looks for a file whatever `TZ` says. Musl takes `UTC` or `EST5EDT` as they stand.
const GLIBC: &str = "libc.so.6";

pub(super) struct TimeZone {
    /// Where this command would look, without the first `/`.
    path: String,
    is_compile: bool,
    needs_glibc: bool,
    /// Whether a shell may give its programs another `TZ`.
    is_set_in_words: bool,
    has_glibc: bool,
    was_sought: bool,
}

impl TimeZone {
    pub(super) fn of(command: &Command) -> Self {
        let variable = |name| command.env.iter().rfind(|it| it.0 == name).map(|it| &*it.1);
        let zone = variable("TZ").map(|it| it.trim_start_matches(':'));
        let path = match zone {
            Some(path) if path.starts_with('/') && !path.starts_with(OWN_PREFIX) => path,
            Some(name) if !name.starts_with('/') => {
                variable("TZDIR").filter(|it| !it.is_empty()).unwrap_or(USUAL[1])
            }
            _ => USUAL[0],
        };
        let names = path.split('/').filter(|it| !["", ".", ".."].contains(it));
        let mut words =
            command.args.iter().flat_map(|it| it.split([' ', '\t', '\n', ';', '&', '|', '(']));
        Self {
            path: Vec::from_iter(names).join("/"),
            is_compile: Known::command(&command.args).is_some_and(|it| it.is_compile()),
            needs_glibc: zone.is_some_and(|it| !it.starts_with('/')),
            is_set_in_words: words.any(|it| it.starts_with("TZ=") || it.starts_with("TZDIR=")),
            has_glibc: false,
            was_sought: false,
        }
    }

    /// Whether this name, which the folder at `prefix` lacks, is to be shown as an empty folder.
    pub(super) fn lies_below(&self, prefix: &str, name: &str) -> bool {
        let rest = self.path.strip_prefix(prefix).and_then(|it| it.strip_prefix(name));
        self.is_compile && rest.is_some_and(|it| it.starts_with('/'))
    }

    /// To be called for each name that is looked up, whether or not it exists. Its folder does not matter,
    /// since a symlink may have led there.
    pub(super) fn note_lookup(&mut self, name: &str) {
        let mut paths = USUAL.into_iter().chain([&*self.path]);
        self.was_sought |= paths.any(|it| it.rsplit('/').next() == Some(name));
        self.has_glibc |= name == GLIBC;
    }

    /// Whether it has looked for its zone, or could have done without looking.
    pub(super) fn may_have_been_used(&self) -> bool {
        self.was_sought || self.is_set_in_words || self.needs_glibc && !self.has_glibc
    }
}
