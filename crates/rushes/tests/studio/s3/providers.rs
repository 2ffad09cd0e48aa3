//! What particular providers demand or refuse, played by a proxy on loopback.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use rushes_lab::studio::folder_s3;
use rushes_lab::studio::s3::{AT_ONCE, Proxy, S3, Treatment};

use super::{PAIR, REEL};
use crate::support::*;

fn assert_a_save_crosses(studio: &Studio, seed: u64) {
    let (author, reader) = (studio.workstation("soho-1"), studio.workstation("leith-1"));
    let reel = random_bytes(seed, 3 * MIB);
    author.write(REEL, &reel);
    author.rushes(&["sync", ".", "--archived"]);
    reader.sync();
    assert!(reader.read(REEL) == reel);
}

fn refuse_writes(proxy: &Proxy, status: u16, is_refused: fn(&str) -> bool) {
    proxy.set_by_headers(move |head| match head.starts_with("PUT") && is_refused(head) {
        true => Treatment::refusal(status, "InvalidRequest"),
        false => AT_ONCE,
    });
}

#[test]
fn a_bucket_may_demand_checksums_as_under_object_lock_or_refuse_them() {
    let s3 = S3::start().unwrap();
    refuse_writes(&s3.proxy, 400, |head| !head.contains("\nx-amz-checksum-"));
    let studio = Studio::up(&Studio::spec(&PAIR).over_s3(s3.proxy.address));
    assert_a_save_crosses(&studio, 1);
    refuse_writes(&s3.proxy, 400, |head| head.contains("\nx-amz-checksum-"));
    assert_a_save_crosses(&studio, 2);
}

#[test]
fn a_bucket_may_refuse_conditional_writes() {
    for status in [501, 400] {
        let s3 = S3::start().unwrap();
        refuse_writes(&s3.proxy, status, |head| head.contains("\nif-none-match:"));
        let mut spec = Studio::spec(&PAIR).over_s3(s3.proxy.address);
        spec.store_arguments.push("--accept-no-fencing".into());
        assert_a_save_crosses(&Studio::up(&spec), 1);
    }
}

#[test]
fn temporary_keys_are_renewed_under_a_running_store() {
    /// The library renews keys that have less than five minutes left.
    const LIFE: Duration = Duration::from_secs(301);
    for variable in ["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_METADATA_ENDPOINT"] {
        let folder = tempfile::tempdir().unwrap();
        let service = folder_s3::serve(folder.path().into()).unwrap();
        let [bucket, issuer] = [(); 2].map(|()| Proxy::before(service).unwrap());
        let generation = Arc::new(AtomicU32::new(0));
        let (issued, accepted) = (generation.clone(), generation.clone());
        issuer.set(move |request| {
            let keys = serde_json::json!({
                "AccessKeyId": "temporary",
                "SecretAccessKey": "secret",
                "Token": format!("token-{issued:?}"),
                "Expiration": (jiff::Timestamp::now() + LIFE).to_string(),
            });
            // A machine's metadata service is first asked for a session, and for its role's name.
            let is_preamble = request.starts_with("PUT") || request.contains("credentials/ ");
            Treatment::Answer(200, if is_preamble { "store".into() } else { keys.to_string() })
        });
        bucket.set_by_headers(move |head| match head.contains(&format!("token-{accepted:?}")) {
            true => AT_ONCE,
            false => Treatment::refusal(400, "ExpiredToken"),
        });
        let token_file = tempfile::NamedTempFile::new().unwrap();
        let mut spec = Studio::spec(&PAIR).over_s3(bucket.address);
        // The last resort is a stand-in too, though one that gives no keys.
        spec.environment = vec![
            ("AWS_METADATA_ENDPOINT".into(), format!("http://{}", bucket.address)),
            (variable.into(), format!("http://{}", issuer.address)),
            (
                "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE".into(),
                token_file.path().display().to_string(),
            ),
        ];
        // No source that this machine happens to have may be used in its place.
        let others =
            ["AWS_ACCESS_KEY_ID", "AWS_ROLE_ARN", "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"];
        spec.environment.extend(others.map(|name| (name.into(), String::new())));
        let studio = Studio::up(&spec);
        assert_a_save_crosses(&studio, 1);
        generation.fetch_add(1, Relaxed);
        assert_a_save_crosses(&studio, 2);
    }
}
