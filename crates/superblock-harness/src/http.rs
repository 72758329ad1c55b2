//! Uses a node's HTTP API.

use std::time::Duration;

use anyhow::Context;

/// Returns the body of a successful `GET` of `url`. It uses no proxy.
pub(crate) fn fetch_body(url: &str, timeout: Duration) -> anyhow::Result<Vec<u8>> {
    let request = ureq::get(url).config().proxy(None).timeout_global(Some(timeout)).build();
    request
        .call()
        .and_then(|response| response.into_body().read_to_vec())
        .with_context(|| format!("GET {url}"))
}

/// Sends `body` with a `PUT` to `url`. It uses no proxy.
pub(crate) fn put_json(url: &str, body: &impl serde::Serialize, timeout: Duration) -> anyhow::Result<()> {
    let request = ureq::put(url).config().proxy(None).timeout_global(Some(timeout)).build();
    request
        .content_type("application/json")
        .send(serde_json::to_vec(body)?)
        .map(drop)
        .with_context(|| format!("PUT {url}"))
}

/// Returns the value of the series `name` in `text`, a reply to `GET /metrics`.
pub(crate) fn find_metric_value(text: &str, name: &str) -> anyhow::Result<f64> {
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
    value.with_context(|| format!("the metric {name} is missing"))
}
