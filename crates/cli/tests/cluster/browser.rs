//! A real browser, driven over the DevTools protocol on a pair of pipes.

use std::{
    io::{BufRead, BufReader, Write},
    process::{Child, ChildStdout, Command, Stdio},
};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::wait_until;

/// The protocol's pipes are descriptors 3 and 4.
const LAUNCH: &str = r#"exec "${KILN_BROWSER:-chromium}" "$@" 3<&0 4>&1 >/dev/null 2>&1"#;
const FLAGS: &str = "--headless --remote-debugging-pipe --window-size=1400,1000 --disable-gpu \
    --no-first-run --disable-background-networking --disable-component-update --disable-sync";

pub struct Browser {
    child: Child,
    messages: BufReader<ChildStdout>,
    session: Value,
    calls: u64,
    /// What scripts have thrown, and what the browser has refused to load or run.
    pub errors: Vec<String>,
    _profile: TempDir,
}

impl Browser {
    pub fn start() -> Self {
        let profile = TempDir::new().unwrap();
        let mut command = Command::new("sh");
        command.args(["-c", LAUNCH, "sh"]).args(FLAGS.split_whitespace());
        command.arg(format!("--user-data-dir={}", profile.path().display()));
        // It will not start as root otherwise.
        command.args(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let messages = BufReader::new(child.stdout.take().unwrap());
        let (session, calls, errors) = Default::default();
        let mut this = Self { child, messages, session, calls, errors, _profile: profile };
        let target = this.call("Target.createTarget", json!({ "url": "about:blank" }));
        let attach = json!({ "targetId": target["targetId"], "flatten": true });
        this.session = this.call("Target.attachToTarget", attach)["sessionId"].take();
        this.call("Runtime.enable", json!({}));
        this.call("Log.enable", json!({}));
        this
    }

    pub fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut call = json!({ "id": self.calls, "method": method, "params": params });
        if !self.session.is_null() {
            call["sessionId"] = self.session.clone();
        }
        _ = write!(self.child.stdin.as_mut().unwrap(), "{call}\0");
        loop {
            let mut bytes = Vec::new();
            self.messages.read_until(0, &mut bytes).unwrap();
            bytes
                .pop()
                .expect("no browser is running; install Chromium, or name one in KILN_BROWSER");
            let mut message: Value = serde_json::from_slice(&bytes).unwrap();
            if message["id"] == self.calls {
                return message["result"].take();
            }
            let is_error = message["params"]["entry"]["level"] == "error";
            if is_error || message["method"] == "Runtime.exceptionThrown" {
                self.errors.push(message["params"].to_string());
            }
        }
    }

    pub fn open(&mut self, url: &str) {
        self.call("Page.navigate", json!({ "url": url }));
    }

    pub fn resize(&mut self, width: u32, height: u32) {
        let size =
            json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
        self.call("Emulation.setDeviceMetricsOverride", size);
    }

    pub fn press(&mut self, key: &str) {
        for kind in ["keyDown", "keyUp"] {
            self.call("Input.dispatchKeyEvent", json!({ "type": kind, "key": key }));
        }
    }

    pub fn evaluate(&mut self, script: &str) -> Value {
        let params = json!({ "expression": script, "awaitPromise": true, "returnByValue": true });
        self.call("Runtime.evaluate", params)["result"]["value"].take()
    }

    /// The text of the first element that `selector` finds.
    pub fn text(&mut self, selector: &str) -> String {
        let found =
            self.evaluate(&format!("document.querySelector({})?.innerText", json!(selector)));
        found.as_str().unwrap_or_default().into()
    }

    #[track_caller]
    pub fn wait_for(&mut self, selector: &str, text: &str) {
        wait_until(&format!("{selector} says {text}"), || self.text(selector).contains(text));
    }

    /// Moves, presses or scrolls the mouse, at fractions of an element's width and height.
    pub fn mouse(&mut self, selector: &str, [across, down]: [f64; 2], mut event: Value) {
        let place = self.evaluate(&format!(
            "{{ const box = document.querySelector({}).getBoundingClientRect();
                [box.x + {across} * box.width, box.y + {down} * box.height] }}",
            json!(selector)
        ));
        (event["x"], event["y"]) = (place[0].clone(), place[1].clone());
        self.call("Input.dispatchMouseEvent", event);
    }

    pub fn click(&mut self, selector: &str, place: [f64; 2]) {
        for kind in ["mousePressed", "mouseReleased"] {
            self.mouse(selector, place, json!({ "type": kind, "button": "left", "clickCount": 1 }));
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        // It leaves, and takes its helpers with it, when its pipe closes.
        drop(self.child.stdin.take());
        _ = self.child.wait();
    }
}
