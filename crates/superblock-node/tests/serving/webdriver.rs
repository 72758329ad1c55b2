//! Headless Chromium, driven over WebDriver.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::fixture::*;

pub struct Browser {
    driver: Child,
    session_url: String,
    pub download_directory: TempDir,
}

impl Browser {
    pub fn start() -> Self {
        // With `--port=0`, ChromeDriver picks a free IPv6 port and exits if IPv4 uses it. A socket that
        // does not listen reserves an IPv4 port, and lets ChromeDriver bind it too.
        let reservation = tokio::net::TcpSocket::new_v4().unwrap();
        reservation.set_reuseaddr(true).and_then(|()| reservation.bind(FREE_ADDRESS)).unwrap();
        let port = reservation.local_addr().unwrap().port();
        let mut command = Command::new("chromedriver");
        command.arg(format!("--port={port}")).stdout(Stdio::piped());
        let mut driver = command.spawn().expect("chromedriver is on the PATH");
        let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        assert!(
            lines.any(|line| line.contains("started successfully")),
            "chromedriver exited on port {port}"
        );
        let (session_url, download_directory) =
            (format!("http://127.0.0.1:{port}/session"), tempfile::tempdir().unwrap());
        let mut browser = Self { driver, session_url, download_directory };
        let mut arguments = vec![
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--disable-component-update",
            "--disable-background-networking",
        ];
        // Chromium refuses to run its sandbox as root.
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let preferences = json!({"download.default_directory": browser.download_directory.path()});
        let options = json!({"goog:chromeOptions": {"args": arguments, "prefs": preferences}});
        let session = browser.send_command("", json!({"capabilities": {"alwaysMatch": options}}));
        browser.session_url += &format!("/{}", session["sessionId"].as_str().unwrap());
        browser
    }

    fn send_command(&self, path: &str, parameters: Value) -> Value {
        let request = create_http_agent().post(format!("{}{path}", self.session_url));
        let mut response = request.send(parameters.to_string()).unwrap();
        let text = response.body_mut().read_to_string().unwrap();
        assert_eq!(response.status(), 200, "{text}");
        serde_json::from_str::<Value>(&text).unwrap()["value"].take()
    }

    pub fn open_page(&self, address: std::net::SocketAddr) {
        self.send_command("/url", json!({"url": format!("http://{address}/")}));
    }

    /// A window cannot be as narrow as a phone, so this emulates the screen.
    pub fn set_width(&self, width: u32) {
        let metrics = json!({"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false});
        self.send_command(
            "/goog/cdp/execute",
            json!({"cmd": "Emulation.setDeviceMetricsOverride", "params": metrics}),
        );
    }

    pub fn evaluate_expression(&self, expression: &str) -> Value {
        self.send_command("/execute/sync", json!({"script": format!("return {expression}"), "args": []}))
    }

    /// Returns the text of each visible element that matches `selector`, one per line.
    pub fn read_text(&self, selector: &str) -> String {
        let expression = format!(
            "[...document.querySelectorAll({selector:?})].filter(element => element.checkVisibility())
                .map(element => element.innerText ?? element.textContent).join('\\n')"
        );
        self.evaluate_expression(&expression).as_str().unwrap().to_owned()
    }

    pub async fn wait_for_text(&self, selector: &str, expected: &str) {
        println!("waiting for {expected:?} in {selector}, which has {:?}", self.read_text(selector));
        wait_until(async || self.read_text(selector).contains(expected)).await;
    }

    /// Sends the WebDriver command `action` to the first element that matches `selector`.
    fn send_element_command(&self, selector: &str, action: &str, parameters: Value) {
        let element = self.send_command("/element", json!({"using": "css selector", "value": selector}));
        let id = element.as_object().unwrap().values().next().unwrap().as_str().unwrap();
        self.send_command(&format!("/element/{id}/{action}"), parameters);
    }

    pub fn click_element(&self, selector: &str) {
        self.send_element_command(selector, "click", json!({}));
    }

    pub fn type_text(&self, selector: &str, text: &str) {
        self.send_element_command(selector, "value", json!({"text": text}));
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        create_http_agent().delete(&self.session_url).call().ok();
        self.driver.kill().and_then(|()| self.driver.wait()).ok();
    }
}
