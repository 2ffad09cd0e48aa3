//! Prometheus metrics and structured logs, on every kind of node.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::support::*;

fn page_of(studio: &Studio, node: &str) -> String {
    let mut stream = TcpStream::connect(studio.node(node).unwrap().metrics.unwrap()).unwrap();
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    let mut page = String::new();
    stream.read_to_string(&mut page).unwrap();
    page
}

/// The sum of a metric over its labels.
fn scrape(studio: &Studio, node: &str, metric: &str) -> f64 {
    let page = page_of(studio, node);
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

#[test]
fn the_buckets_size_growth_and_failure_are_reported_and_every_alert_has_its_metric() {
    let it = crate::collecting::Years::up(|spec| Spec { node_metrics: true, ..spec });
    let bucket = || it.admin(&["status"])["bucket"].clone();
    wait_until("the empty bucket is measured", || bucket()["bytes"] == 0);
    it.save("film/plate.mov", 1);
    it.retain_a_week();
    it.admin(&["collect"]);
    let mib = |figure: &Value| figure.as_u64().map(|bytes| bytes / MIB);
    wait_until("it has grown", || mib(&bucket()["growth_bytes"]) == Some(it.bucket_mib()));

    let rules = include_str!("../../../../packaging/alerts.yml");
    let words = rules.split(|letter: char| !letter.is_ascii_lowercase() && letter != '_');
    for metric in words.filter(|it| it.starts_with("rushes_hub") || it.starts_with("rushes_store"))
    {
        wait_until(&format!("{metric} is served"), || {
            let nodes = [it.studio.leader().unwrap(), "store-1".into()];
            nodes.iter().any(|node| page_of(&it.studio, node).contains(&format!("TYPE {metric} ")))
        });
    }
    let folder = it.studio.node("store-1").unwrap().bucket();
    std::fs::rename(folder.join("v1"), folder.join("unmounted")).unwrap();
    wait_until("it fails", || {
        scrape(&it.studio, "store-1", "rushes_store_bucket_is_failing") == 1.0
    });
}

#[test]
fn t30_a_mount_whose_log_cannot_be_written_goes_on() {
    let (studio, a, b) = Studio::pair();
    studio.stop(&[&a.name]).unwrap();
    let full = || std::fs::File::create("/dev/full").unwrap();
    let mut mount = rushes(&["mount", a.mount.to_str().unwrap(), "--cache=64MiB", "--data"]);
    let mut mount = mount.arg(&a.data).stdout(full()).stderr(full()).spawn().unwrap();
    wait_until("it is mounted", || {
        assert_eq!(mount.try_wait().unwrap(), None);
        rushes(&["status"]).arg(&a.mount).output().unwrap().status.success()
    });
    share(&a, &b, ["p/cut"]);
    let failed = rushes(&["history"]).arg(a.path("p/missing")).stderr(full()).status().unwrap();
    succeed(std::process::Command::new("umount").arg(&a.mount));
    assert_eq!((mount.wait().unwrap().code(), failed.code()), (Some(0), Some(1)));
}

#[test]
fn n3_a_name_cannot_reorder_a_line_of_the_log() {
    let (studio, a, b) = Studio::pair();
    b.write("p/cut\u{202e}vom", "v1");
    sync(&b, &a);
    a.write("p/cut\u{202e}vom", "unread");
    a.sync();
    let log = || std::fs::read_to_string(studio.node(&b.name).unwrap().log).unwrap();
    wait_until("its author is told", || log().contains("had not read it"));
    assert!(log().contains(r"cut\u202evom"), "{}", log());
}

#[test]
fn a_leader_that_has_lost_its_majority_stops_reporting_that_it_leads() {
    let studio = Studio::up(&Spec { hubs: 3, node_metrics: true, ..Studio::spec(&[("soho", 1)]) });
    let hubs = ["hub-1", "hub-2", "hub-3"];
    let leads = |hub: &str| studio.metric(hub, "rushes_hub_is_leader").is_ok_and(|it| it == 1.0);
    let leader = studio.leader().unwrap();
    let others = Vec::from_iter(hubs.into_iter().filter(|it| *it != leader));
    studio.kill(&others).unwrap();
    wait_until("the last replica reports no leader", || {
        studio.metric(&leader, "rushes_hub_is_leader").unwrap() == 0.0
    });
    studio.start(&others).unwrap();
    wait_until("one replica leads again", || hubs.into_iter().filter(|it| leads(it)).count() == 1);
}
