//! Lets a native command be told of its user's ids and processors, in place of the sandbox's.

const VARIABLE: &str = "KILN_IDENTITY";
/// A `cpu_set_t` holds no more.
const MOST_CORES: u32 = 1024;

/// A command's ids, which its files have too, and what `sched_getaffinity` answers. It gives a command no right and no processor.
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
        // The greatest number stands for no id.
        (user.max(group) < u32::MAX).then(|| Self {
            user,
            group,
            cores: cores.clamp(1, MOST_CORES),
        })
    }
}

#[test]
fn the_number_that_stands_for_no_id_is_not_taken() {
    let asked = |ids: &str| Identity::in_variables(&[(VARIABLE.into(), ids.into())]);
    assert_eq!(asked("0:20:0"), Some(Identity { user: 0, group: 20, cores: 1 }));
    assert_eq!([asked("4294967295:0:1"), asked("0:4294967295:1")], [None; 2]);
}
