//! Finds out whether this node is at fault when it has had to give up a native command.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use kiln_native::{Error, Runner, Shortage};
use kiln_net::Problems;
use kiln_protocol::session::HealthCheck;
use parking_lot::Mutex;
use tokio::runtime;

use super::SelfCheck;

/// To test for a shortage would be to cause one, so it is taken to last this long.
const SHORTAGE_LASTS: Duration = Duration::from_secs(15);

pub(crate) struct NativeCheck {
    latest_shortage: Arc<Mutex<Option<(Shortage, Instant)>>>,
    check: Arc<SelfCheck>,
}

impl NativeCheck {
    pub(crate) fn start(
        runtime: &runtime::Handle,
        runner: &Arc<Runner>,
        problems: &Problems,
    ) -> Self {
        let latest_shortage = Arc::<Mutex<Option<(Shortage, Instant)>>>::default();
        let problem = Arc::new(Mutex::new(problems.after(Duration::ZERO)));
        let shared = (Arc::downgrade(runner), latest_shortage.clone(), problem);
        let test = move || {
            let (runner, latest, problem) = shared.clone();
            async move {
                latest.lock().take_if(|it| it.1.elapsed() > SHORTAGE_LASTS);
                let shortage = *latest.lock();
                let result = match (shortage, runner.upgrade()) {
                    (Some((shortage, _)), _) => Err(shortage.to_string()),
                    (None, Some(runner)) => runner.try_a_command().await,
                    (None, None) => Ok(()),
                };
                problem.lock().track("running native commands", &result);
                result
            }
        };
        let check = SelfCheck::start(runtime, "this node cannot run native commands", test);
        Self { latest_shortage, check }
    }

    pub(crate) fn on_given_up(&self, error: &Error) {
        match error {
            &Error::Shortage(it) => *self.latest_shortage.lock() = Some((it, Instant::now())),
            Error::Machine(_) => {}
            _ => return,
        }
        self.check.request();
    }

    pub(crate) fn failed(&self) -> Option<HealthCheck> {
        self.check.has_failed().then(|| match *self.latest_shortage.lock() {
            Some((Shortage::Memory, _)) => HealthCheck::Memory,
            _ => HealthCheck::Compiler,
        })
    }
}
