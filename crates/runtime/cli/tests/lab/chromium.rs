//! A headless Chromium, driven over its DevTools pipe as a person would drive it.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};

use nix::sys::signal::{Signal, killpg};
use nix::unistd::{Pid, geteuid};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::eventually;

/// One page, in a browser that ends with the test.
pub struct Browser {
    /// Uncaught exceptions, and whatever the content policy blocked.
    pub errors: Vec<Value>,
    process: Child,
    messages: BufReader<ChildStdout>,
    session: Value,
    _profile: TempDir,
}

impl Browser {
    pub fn open(url: &str, flags: &[&str]) -> Self {
        let profile = TempDir::new().unwrap();
        let mut command = Command::new("sh");
        command
            // The pipe is descriptors 3 and 4.
            .args([
                "-c",
                r#"exec chromium --remote-debugging-pipe "$@" 3<&0 4>&1 </dev/null >/dev/null"#,
                "sh",
            ])
            .args(["--headless", "--disable-gpu", "--no-first-run", "--no-proxy-server", "--disable-sync"])
            .args([
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-dev-shm-usage",
            ])
            .args(["--disable-quic", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*"])
            .args(geteuid().is_root().then_some("--no-sandbox"))
            .arg(format!("--user-data-dir={}", profile.path().display()))
            .args(flags);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).process_group(0);
        let mut process = command.spawn().unwrap();
        let messages = BufReader::new(process.stdout.take().unwrap());
        let mut browser =
            Self { errors: Vec::new(), process, messages, session: Value::Null, _profile: profile };
        let page = browser.ask("Target.createTarget", json!({ "url": "about:blank" }));
        let attached =
            browser.ask("Target.attachToTarget", json!({ "targetId": page["targetId"], "flatten": true }));
        browser.session = attached["sessionId"].clone();
        browser.ask("Runtime.enable", json!({}));
        browser.ask("Log.enable", json!({}));
        let screen = json!({ "width": 1280, "height": 900, "deviceScaleFactor": 1, "mobile": false });
        browser.ask("Emulation.setDeviceMetricsOverride", screen);
        browser.go(url);
        browser
    }

    pub fn go(&mut self, url: &str) {
        self.ask("Page.navigate", json!({ "url": url }));
    }

    pub fn resize(&mut self, width: u32, height: u32) {
        let metrics = json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
        self.ask("Emulation.setDeviceMetricsOverride", metrics);
    }

    pub fn evaluate(&mut self, script: &str) -> Value {
        let script = json!({ "expression": script, "returnByValue": true, "awaitPromise": true });
        self.ask("Runtime.evaluate", script)["result"]["value"].take()
    }

    pub fn text(&mut self, selector: &str) -> String {
        let text = self.evaluate(&format!("document.querySelector({selector:?})?.textContent"));
        text.as_str().unwrap_or_default().into()
    }

    /// Waits until the first element that matches has these words in it.
    #[track_caller]
    pub fn await_text(&mut self, selector: &str, words: &str) {
        eventually(&format!("`{words}` in {selector}"), || self.text(selector).contains(words).then_some(()));
    }

    /// Waits for the element, and clicks its middle.
    #[track_caller]
    pub fn click(&mut self, selector: &str) {
        let script = format!("document.querySelector({selector:?})?.getBoundingClientRect().toJSON()");
        let bounds = eventually(selector, || Some(self.evaluate(&script)).filter(Value::is_object));
        let middle =
            |a: &str, b: &str| f64::midpoint(bounds[a].as_f64().unwrap(), bounds[b].as_f64().unwrap());
        let (x, y) = (middle("left", "right"), middle("top", "bottom"));
        for event in ["mousePressed", "mouseReleased"] {
            let event = json!({ "type": event, "x": x, "y": y, "button": "left", "clickCount": 1 });
            self.ask("Input.dispatchMouseEvent", event);
        }
    }

    /// Presses a key for each character. Enter is `\r`.
    pub fn type_in(&mut self, text: &str) {
        for key in text.chars() {
            self.ask("Input.dispatchKeyEvent", json!({ "type": "keyDown", "text": key }));
        }
    }

    fn ask(&mut self, method: &str, params: Value) -> Value {
        const ABSENT: &str = "chromium does not answer; run scripts/install-test-tools";
        let mut request = json!({ "id": 1, "method": method, "params": params });
        if self.session.is_string() {
            request["sessionId"] = self.session.clone();
        }
        write!(self.process.stdin.as_mut().unwrap(), "{request}\0").expect(ABSENT);
        for message in (&mut self.messages).split(0) {
            let mut message: Value = serde_json::from_slice(&message.unwrap()).unwrap();
            if message["id"] == 1 {
                return message["result"].take();
            }
            if message["method"] == "Runtime.exceptionThrown"
                || message["params"]["entry"]["source"] == "security"
            {
                self.errors.push(message["params"].take());
            }
        }
        panic!("{ABSENT}")
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        killpg(Pid::from_raw(self.process.id() as i32), Signal::SIGKILL).ok();
        self.process.wait().ok();
    }
}
