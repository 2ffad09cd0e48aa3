//! Prometheus metrics and structured logs, on every kind of node.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::support::*;

/// The sum of a metric over its labels.
fn scrape(studio: &Studio, node: &str, metric: &str) -> f64 {
    let mut stream = TcpStream::connect(studio.node(node).unwrap().metrics.unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut page = String::new();
    stream.read_to_string(&mut page).unwrap();
    let samples = page.lines().filter(|line| line.starts_with(metric));
    samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

#[test]
fn every_node_serves_metrics_and_logs_json() {
    let mut spec = Spec { node_metrics: true, ..Studio::spec(&[("soho", 1), ("leith", 1)]) };
    spec.environment.push(("RUSHES_LOG_FORMAT".into(), "json".into()));
    let studio = Studio::up(&spec);
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    author.write("show/plate.exr", random_bytes(1, 3 * MIB));
    author.sync();
    reader.sync();
    let read_bytes = reader.read("show/plate.exr").len() as f64;

    assert!(scrape(&studio, "leith-1", "rushes_swarm_pulled_bytes_total") >= read_bytes);
    assert!(scrape(&studio, "store-1", "rushes_store_received_bytes_total") >= read_bytes);
    assert!(scrape(&studio, "hub-1", "rushes_wire_received_bytes_total") > 0.0);
    for node in ["hub-1", "store-1", "leith-1"] {
        let log = std::fs::read_to_string(studio.node(node).unwrap().log).unwrap();
        let is_event = |line| {
            serde_json::from_str::<Value>(line).is_ok_and(|event| event["level"].is_string())
        };
        assert!(!log.is_empty() && log.lines().all(is_event), "{node} logged:\n{log}");
    }
}
