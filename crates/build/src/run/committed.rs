//! The file `.kiln-remote`, in which a project commits some of Kiln's options.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use crate::{
    Event,
    error::{At, Error, Result},
    globs::Globs,
    project::Project,
};

/// It is at the project's top, and has a pattern for `--remote` on each line.
pub const FILE: &str = ".kiln-remote";
/// The lines of it that are no such patterns.
const SHARE_LINE: &str = "--share";
const CACHE_LINE: &str = "--cache=shared";
pub const DROP_LINE: &str = "--drop-env";
pub const UPLOAD_LINE: &str = "--upload=";

/// What the project's file says.
#[derive(Default)]
pub struct Committed {
    pub remote: Vec<String>,
    pub uploads: Vec<String>,
    pub shares: bool,
    pub declares_shared: bool,
    pub drops_variables: bool,
}

impl Committed {
    /// The file can send any of the user's files away, so nobody else may have written it but root.
    pub fn read(project: &Project, tell: &dyn Fn(Event)) -> Result<Self> {
        let path = Path::new(project.top_or_folder()).join(FILE);
        let entry = match fs::symlink_metadata(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Self::default()),
            entry => entry.at(&path)?,
        };
        let (file, user) = (fs::metadata(&path).at(&path)?, rustix::process::geteuid().as_raw());
        if ![entry.uid(), file.uid()].iter().all(|it| [user, 0].contains(it)) {
            let path = path.display();
            tell(Event::Warning(format!(
                "{path} is not read, since another user owns it; give its lines as options"
            )));
            return Ok(Self::default());
        }
        let parsed = match file.is_file() {
            true => Self::parse(&fs::read(&path).at(&path)?, &project.folder),
            false => Err("it is not a file".into()),
        };
        parsed.map_err(|why| Error::Refused(format!("{}: {why}", path.display())))
    }

    fn parse(bytes: &[u8], build_folder: &str) -> Result<Self, String> {
        let text = str::from_utf8(bytes).ok().filter(|it| !it.contains('\0'));
        let lines = text.ok_or("it is not UTF-8; save it as UTF-8")?.split(['\r', '\n']);
        let lines = lines.map(|it| it.trim_start_matches('\u{feff}').trim());
        let mut this = Self::default();
        for line in lines.filter(|it| !it.is_empty() && !it.starts_with('#')) {
            match (line, line.strip_prefix(UPLOAD_LINE)) {
                (_, Some(pattern)) if !pattern.is_empty() => this.uploads.push(pattern.into()),
                (SHARE_LINE, _) => this.shares = true,
                (DROP_LINE, _) => this.drops_variables = true,
                (CACHE_LINE, _) => this.declares_shared = true,
                _ if line.starts_with(['-', '\u{2013}', '\u{2014}']) => {
                    return Err(format!(
                        "`{line}` is no pattern, and the only options here are {SHARE_LINE}, {CACHE_LINE}, {DROP_LINE} and {UPLOAD_LINE}PATTERN"
                    ));
                }
                _ => this.remote.push(line.into()),
            }
        }
        Globs::new(this.remote.iter().chain(&this.uploads), build_folder, None)?;
        Ok(this)
    }
}

#[test]
fn the_file_reads_the_same_however_it_was_saved_or_says_what_is_wrong() {
    let parse = |text: &[u8]| Committed::parse(text, "/b").map(|it| (it.remote, it.uploads));
    for text in ["gen\n--upload=**", "\u{feff}# a\r\n gen \r\n\u{feff}--upload=**\r\n"] {
        assert_eq!(parse(text.as_bytes()), Ok((vec!["gen".into()], vec!["**".into()])));
    }
    let wrong: [(&[u8], _); 5] = [
        (b"g\0e\0n\0", "UTF-8"),
        (b"cl\xe9", "UTF-8"),
        (b"--upload **", "--upload=PATTERN"),
        (b"--upload='**'", "quotes"),
        (b"gen # mine", "comment"),
    ];
    for (text, cause) in wrong {
        assert!(parse(text).is_err_and(|it| it.contains(cause)), "{cause}");
    }
}
