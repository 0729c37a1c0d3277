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
        self.await_any(selector, &[words]);
    }

    /// Waits until it has any one of these phrases. A failed test's output has each text that it had meanwhile.
    #[track_caller]
    pub fn await_any(&mut self, selector: &str, phrases: &[&str]) {
        let mut last = String::new();
        eventually(&format!("{phrases:?} in {selector}"), || {
            let text = self.text(selector);
            if text != last {
                println!("{selector}: {text}");
                last = text;
            }
            phrases.iter().any(|it| last.contains(it)).then_some(())
        });
    }

    /// Waits for the element, and clicks its middle. The page may move it meanwhile, so a click that misses does nothing,
    /// and is made again.
    #[track_caller]
    pub fn click(&mut self, selector: &str) {
        let aim = format!(
            "window.aim?.abort(); window.aim = new AbortController(); window.isHit = false;
            addEventListener('click', (event) => {{
                window.isHit ||= event.target.closest({selector:?}) !== null;
                if (!window.isHit) event.preventDefault(), event.stopPropagation();
            }}, {{ capture: true, once: true, signal: aim.signal }});
            document.querySelector({selector:?})?.getBoundingClientRect().toJSON()"
        );
        eventually(&format!("a click on {selector}"), || {
            let bounds = self.evaluate(&aim);
            let middle = |a: &str, b: &str| Some(f64::midpoint(bounds[a].as_f64()?, bounds[b].as_f64()?));
            let (x, y) = (middle("left", "right")?, middle("top", "bottom")?);
            for event in ["mousePressed", "mouseReleased"] {
                let event = json!({ "type": event, "x": x, "y": y, "button": "left", "clickCount": 1 });
                self.ask("Input.dispatchMouseEvent", event);
            }
            (self.evaluate("window.isHit") != false).then_some(())
        });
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
