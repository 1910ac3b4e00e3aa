//! Lets a native command be told of its user's ids and processors, in place of the sandbox's.

const VARIABLE: &str = "KILN_IDENTITY";
/// A `cpu_set_t` holds no more.
const MOST_CORES: u32 = 1024;

/// What `getuid`, `getgid` and `sched_getaffinity` answer. It gives a command no right and no processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The real and the effective user id.
    pub user: u32,
    /// The real and the effective group id.
    pub group: u32,
    /// How many processors it is told that it may run on.
    pub cores: u32,
}

impl Identity {
    /// The name and the value of the variable that asks for this.
    pub fn variable(self) -> (String, String) {
        (VARIABLE.into(), format!("{}:{}:{}", self.user, self.group, self.cores))
    }

    /// The one that a command's variables ask for, if they do.
    pub fn in_variables(variables: &[(String, String)]) -> Option<Self> {
        let value = &variables.iter().rfind(|it| it.0 == VARIABLE)?.1;
        let mut numbers = value.split(':').map(|it| it.parse::<u32>().ok());
        let (user, group, cores) = (numbers.next()??, numbers.next()??, numbers.next()??);
        Some(Self { user, group, cores: cores.clamp(1, MOST_CORES) })
    }
}
