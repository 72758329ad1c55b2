//! The status page in headless Chromium, driven over WebDriver.

use std::{
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use serde_json::{Value, json};

use crate::fixture::*;

const READ_PAGE_SCRIPT: &str = "
    const picture = document.querySelector('svg').getBoundingClientRect();
    const isInPicture = box => box.width > 0 && box.left >= picture.left && box.right <= picture.right
        && box.top >= picture.top && box.bottom <= picture.bottom;
    const readiness = document.querySelector('#readiness');
    return {
        heading: document.querySelector('h1').innerText,
        readinessColor: getComputedStyle(readiness).color,
        tipHeight: document.querySelector('#tip-height').innerText,
        visiblePointCount: [...document.querySelectorAll('circle')]
            .filter(point => isInPicture(point.getBoundingClientRect())).length,
        resourceCount: performance.getEntriesByType('resource').length,
        scrollsHorizontally: document.documentElement.scrollWidth > innerWidth,
    };";

struct Browser {
    driver: Child,
    session_url: String,
}

impl Browser {
    fn start() -> Self {
        let mut command = Command::new("chromedriver");
        let mut driver =
            command.arg("--port=0").stdout(Stdio::piped()).spawn().expect("chromedriver is on the PATH");
        let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let port = lines
            .find_map(|line| Some(line.split_once("successfully on port ")?.1.replace('.', "")))
            .unwrap();
        let mut browser = Self { driver, session_url: format!("http://127.0.0.1:{port}/session") };
        let mut arguments =
            vec!["--headless", "--disable-gpu", "--disable-quic", "--disable-component-update"];
        // Chromium refuses to run its sandbox as root.
        arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let capabilities = json!({"alwaysMatch": {"goog:chromeOptions": {"args": arguments}}});
        let session = browser.send_command("", json!({"capabilities": capabilities}));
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
}

impl Drop for Browser {
    fn drop(&mut self) {
        create_http_agent().delete(&self.session_url).call().ok();
        self.driver.kill().and_then(|()| self.driver.wait()).ok();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs Chromium and ChromeDriver; .ci/run runs it"]
async fn the_status_page_shows_the_snapshot_at_any_width() {
    let (fixture, browser) = (Fixture::start(create_limits()), Browser::start());
    for (readiness, color, width) in [("ready", "rgb(17, 99, 41)", 1280), ("syncing", "rgb(125, 78, 0)", 500)]
    {
        let snapshot = fixture.node.load_snapshot().with_readiness(readiness == "ready");
        fixture.node.publish_snapshot(snapshot.clone());
        browser.send_command("/window/rect", json!({"width": width, "height": 900}));
        browser.send_command("/url", json!({"url": format!("http://{}/", fixture.http_address)}));
        let expected = json!({
            "heading": format!("{NETWORK_NAME} node {readiness}"),
            "readinessColor": color,
            "tipHeight": snapshot.tip().height.to_string(),
            "visiblePointCount": snapshot.prover().proof().headers().len(),
            "resourceCount": 0,
            "scrollsHorizontally": false,
        });
        assert_eq!(
            browser.send_command("/execute/sync", json!({"script": READ_PAGE_SCRIPT, "args": []})),
            expected
        );
        fixture.publish_reorg(readiness.len() as u8, 6);
    }
}
