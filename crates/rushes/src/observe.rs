//! Logs and Prometheus metrics, the same for every kind of node.

use std::io::IsTerminal;
use std::net::SocketAddr;

use anyhow::Context;
use metrics_exporter_prometheus::PrometheusBuilder;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// These libraries narrate their ordinary work at the levels that Rushes keeps for news.
const LIBRARY_LOG_FILTER: &str =
    "openraft=off,lsm_tree=off,fuser=error,foca=error,object_store=warn";

#[derive(clap::Args)]
#[command(next_help_heading = "Monitoring, for commands that run a node")]
pub struct Observation {
    /// Serve Prometheus metrics at this address, as in 127.0.0.1:9400
    // Gains a node's counters for monitoring; neither gain nor cost was measured. Off because it
    // opens a port that asks for no credentials. Turn it on, at a private address, where something
    // collects them. No journal entry covers it.
    #[arg(
        long,
        global = true,
        env = "RUSHES_METRICS",
        value_name = "IP:PORT",
        hide_short_help = true
    )]
    metrics: Option<SocketAddr>,
    /// How to write logs to standard error. RUSHES_LOG chooses how much, as in RUSHES_LOG=debug
    #[arg(
        long,
        global = true,
        env = "RUSHES_LOG_FORMAT",
        default_value = "text",
        ignore_case = true,
        hide_short_help = true
    )]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Observation {
    /// `level` applies unless `RUSHES_LOG` is set.
    pub fn start_logs(&self, level: LevelFilter) -> anyhow::Result<()> {
        let filter =
            std::env::var("RUSHES_LOG").unwrap_or_else(|_| format!("{level},{LIBRARY_LOG_FILTER}"));
        let filter = EnvFilter::try_new(&filter)
            .with_context(|| format!("RUSHES_LOG={filter:?} is not a log filter; try `debug`"))?;
        let logs = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(|| rushes_terminal::Log)
            .with_ansi(std::io::stderr().is_terminal());
        match self.log_format {
            LogFormat::Text => logs.init(),
            LogFormat::Json => logs.json().init(),
        }
        Ok(())
    }

    pub fn start(self, level: LevelFilter) -> anyhow::Result<()> {
        self.start_logs(level)?;
        if let Some(address) = self.metrics {
            PrometheusBuilder::new().with_http_listener(address).install().with_context(|| {
                format!("cannot serve metrics on {address}; choose another --metrics address")
            })?;
        }
        Ok(())
    }
}
