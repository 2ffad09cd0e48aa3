//! Desktop notifications. Every notice is also in the log and in `rushes status`, so a machine
//! with no desktop loses nothing.

use std::process::Stdio;
use std::time::Duration;

use rushes_drive::Notice;
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

/// Notices past this are left to `rushes status`.
pub(crate) const MAX_WAITING_NOTICES: usize = 256;

/// A burst, as after a weekend offline, becomes one notification in each of these.
const MIN_INTERVAL: Duration = Duration::from_secs(2);
const MAX_LINES: usize = 5;
const SEND_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) async fn run(mut notices: mpsc::Receiver<Notice>) {
    let mut burst = Vec::new();
    while notices.recv_many(&mut burst, MAX_WAITING_NOTICES).await > 0 {
        let mut command = Command::new("notify-send");
        command.args(["--app-name=Rushes", "--", "Rushes", &body(&burst)]).kill_on_drop(true);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        if let Ok(Err(error)) = timeout(SEND_TIMEOUT, command.status()).await {
            tracing::debug!(%error, "cannot run notify-send");
        }
        burst.clear();
        sleep(MIN_INTERVAL).await;
    }
}

/// Desktops read the body as markup, and `notify-send` first expands backslash escapes in it.
fn body(notices: &[Notice]) -> String {
    let mut lines: Vec<_> =
        notices.iter().take(MAX_LINES).map(|n| format!("{} {}", n.path, n.text)).collect();
    if notices.len() > MAX_LINES {
        lines.push(format!("and {} more; see `rushes status`", notices.len() - MAX_LINES));
    }
    let escapes = [("\\", "\\\\"), ("&", "&amp;"), ("<", "&lt;"), (">", "&gt;")];
    escapes.iter().fold(lines.join("\n"), |text, (from, to)| text.replace(from, to))
}

#[cfg(test)]
mod tests {
    use rushes_ledger::{DrivePath, Name, Time};

    use super::*;

    #[test]
    fn n3_a_name_is_not_markup_and_a_burst_is_summarised() {
        let path = DrivePath(vec![Name::new(r"<a href=x>&\074").unwrap()]);
        let notice = Notice { time: Time::ZERO, path, text: "has a conflict".into() };
        let body = body(&vec![notice; 7]);
        assert!(body.starts_with("/&lt;a href=x&gt;&amp;\\\\074 has a conflict\n"), "{body}");
        assert!(body.ends_with("and 2 more; see `rushes status`"));
    }
}
