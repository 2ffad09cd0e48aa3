//! The console's HTTPS certificate, which is renewed while it runs.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use axum_server::tls_rustls::RustlsConfig;

const RELOAD_INTERVAL: Duration = Duration::from_secs(5);

/// In PEM.
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    pub(crate) async fn load(&self) -> Result<RustlsConfig> {
        let Self { certificate, key } = self;
        let loaded = RustlsConfig::from_pem_file(certificate, key).await;
        loaded.with_context(|| format!("cannot use {certificate:?} and {key:?}"))
    }

    /// A pair that does not load, as when only one of the two has been replaced, changes nothing.
    pub(crate) async fn keep_reloading(&self, config: &RustlsConfig) -> ! {
        let (Self { certificate, key }, mut was_usable) = (self, true);
        loop {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let reloaded = config.reload_from_pem_file(certificate, key).await;
            if std::mem::replace(&mut was_usable, reloaded.is_ok())
                && let Err(error) = reloaded
            {
                tracing::warn!(%error, ?certificate, ?key, "the console keeps its last certificate");
            }
        }
    }
}
