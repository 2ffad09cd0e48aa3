//! A workstation's settings: flags, over `settings.toml` in its data folder, over the defaults.

use std::fs::File;
use std::io::{self, Read};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::builder::{BoolishValueParser, PathBufValueParser, TypedValueParser};
use rushes_mount::PassedStreams;
use rushes_terminal::typed;
use rushes_workstation::WaitForHub;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

const FILE_NAME: &str = "settings.toml";
const MAX_FILE_BYTES: u64 = 1 << 20;

/// Less would not hold the blocks that one program is reading ahead.
const MIN_CACHE_BYTES: u64 = 4 << 20;

#[derive(clap::Args, Clone, Deserialize, Default, Debug, PartialEq)]
#[serde(default, deny_unknown_fields)]
#[command(next_help_heading = "Settings, also read from settings.toml in the data folder")]
pub struct Settings {
    /// Disk space for blocks, as in 500GiB [default: a quarter of the disk]
    #[arg(long, value_name = "SIZE", value_parser = cache_size)]
    #[serde(deserialize_with = "cache_in_file")]
    pub cache: Option<u64>,
    /// Where to keep the cache [default: in the data folder]
    #[arg(long, value_name = "DIR", value_parser = PathBufValueParser::new().try_map(at_home))]
    #[serde(deserialize_with = "folder_in_file")]
    pub cache_folder: Option<PathBuf>,
    /// This machine's share of its office's copies; 0 for a laptop [default: 16 for each GiB of cache]
    #[arg(long)]
    #[serde(deserialize_with = "number_in_file")]
    pub weight: Option<u32>,
    /// Any name that the machines on this one's network switch share [default: learnt from transfers]
    // Gains fewer copies over the trunks in a first crowd: 1.29 on the busiest, against 3.04 when
    // learnt. Off because someone has to keep the names true. Set it where trunks are little faster
    // than the uplink. See journal/nearness.md.
    #[arg(long, value_name = "NAME")]
    pub switch: Option<String>,
    /// Any name that the virtual machines on this one's computer share, with that computer itself
    // Gains LAN-first commits on virtual machines; that gain was not measured on them. Off because
    // they cannot tell what they run on, and a wrong name counts one computer twice. Set it on each
    // that stays on one computer. See journal/bugs/D8-holders-on-one-computer.md.
    #[arg(long, value_name = "NAME", env = "RUSHES_COMPUTER")]
    pub computer: Option<String>,
    /// Fetch new versions in folders lately read from, on idle uplink [default: on]
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    #[serde(deserialize_with = "switch_in_file")]
    pub auto_warm: Option<bool>,
    /// List the folders that this office has lately read from, so that they open during a cut [default: on]
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    #[serde(deserialize_with = "switch_in_file")]
    pub list_ahead: Option<bool>,
    /// Commit large saves once three machines of the office hold them [default: on]
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    #[serde(deserialize_with = "switch_in_file")]
    pub lan_first: Option<bool>,
    /// Have each save wait for its commit, on a gateway; with `all`, on a farm node, each open for the latest news too [default: off]
    // Gains that the next task, on another machine, finds what this one closed. Off because each
    // such call then takes a round trip to the hub, and a `close` its upload. Turn it on for farm
    // nodes and gateways. See journal/waiting-for-the-hub.md.
    #[arg(long, value_name = "off|saves|all", value_parser = waiting_level)]
    #[serde(deserialize_with = "waiting_in_file")]
    pub wait_for_hub: Option<WaitForHub>,
    /// For which streams of large frames the kernel answers reads by itself [default: fast]
    // `all` gains nothing below 400 MB/s, takes two or three frames of memory, and hides more reads,
    // so it is for trying a program with passthrough. See journal/passthrough.md.
    #[arg(long, value_name = "off|fast|all", value_parser = passed_streams)]
    #[serde(deserialize_with = "passed_in_file")]
    pub passthrough: Option<PassedStreams>,
    /// The most that this machine sends to the store, as in 200mbit [default: no limit]
    // Gains room on the uplink for other traffic; that was not measured. Off because saves then
    // reach the store later. Set it on a link that is shared with other work. journal/lan-first.md
    // has how it orders uploads.
    #[arg(long, value_name = "RATE", value_parser = typed::bits_per_second)]
    #[serde(deserialize_with = "rate_in_file")]
    pub upload_limit: Option<u64>,
    /// The most that this machine spends on repair and warming [default: no limit]
    // Gains a cap on what repair and warming take of the network; that was not measured. Off
    // because lost copies then come back later. Set it where machines come and go enough to fill a
    // switch. See journal/placement-and-repair.md.
    #[arg(long, value_name = "RATE", value_parser = typed::bits_per_second)]
    #[serde(deserialize_with = "rate_in_file")]
    pub background_limit: Option<u64>,
    /// Threads for the network, and as many for the mount [default: 2 to 4, by the cores]
    #[arg(long, value_name = "N")]
    #[serde(deserialize_with = "number_in_file")]
    pub threads: Option<NonZero<u8>>,
    /// The data folder of the gateway that runs this workstation
    #[arg(long, hide = true)]
    #[serde(skip)]
    pub gateway_data: Option<PathBuf>,
    /// Lists of special names and programs. These have no flags.
    #[arg(skip)]
    pub drive: rushes_drive::Settings,
}

impl Settings {
    fn file_in(data: &Path) -> PathBuf {
        data.join(FILE_NAME)
    }

    pub fn cache_folder_or_default(&self, data: &Path) -> io::Result<PathBuf> {
        std::path::absolute(self.cache_folder.as_ref().unwrap_or(&data.join("cache")))
    }

    /// What differs from the defaults, as it was understood.
    pub fn summary(&self) -> String {
        let (size, rate) =
            (|bytes| ByteSize(bytes).to_string(), |bits| format!("{}mbit", bits as f64 / 1e6));
        let switch = |is_on| if is_on { "on" } else { "off" }.to_owned();
        let values = [
            ("cache", self.cache.map(size)),
            ("cache-folder", self.cache_folder.as_ref().map(|folder| folder.display().to_string())),
            ("weight", self.weight.map(|weight| weight.to_string())),
            ("switch", self.switch.clone()),
            ("computer", self.computer.clone()),
            ("auto-warm", self.auto_warm.map(switch)),
            ("list-ahead", self.list_ahead.map(switch)),
            ("lan-first", self.lan_first.map(switch)),
            ("wait-for-hub", self.wait_for_hub.map(|level| format!("{level:?}").to_lowercase())),
            ("passthrough", self.passthrough.map(|which| format!("{which:?}").to_lowercase())),
            ("upload-limit", self.upload_limit.map(rate)),
            ("background-limit", self.background_limit.map(rate)),
            ("threads", self.threads.map(|threads| threads.to_string())),
            ("[drive]", (self.drive != Default::default()).then(|| "changed".into())),
        ];
        let set: Vec<_> = values
            .into_iter()
            .filter_map(|(key, value)| Some(format!("{key} {}", value?)))
            .collect();
        if set.is_empty() { "the defaults".into() } else { set.join(", ") }
    }

    /// Fills in from the data folder's file whatever no flag has set.
    pub fn or_file_in(self, data: &Path) -> Result<Self> {
        self.or_bytes(Self::bytes_in(data)?, data)
    }

    pub fn bytes_in(data: &Path) -> Result<Vec<u8>> {
        let path = Self::file_in(data);
        read_bytes(&path).with_context(|| format!("cannot use {}", path.display()))
    }

    /// As [`Self::or_file_in`], if the file held these.
    pub fn or_bytes(self, bytes: Vec<u8>, data: &Path) -> Result<Self> {
        let read = |data| {
            let path = Self::file_in(data);
            read(&path).with_context(|| format!("cannot use {}", path.display()))
        };
        let path = Self::file_in(data);
        let mut file =
            parse(bytes, &path).with_context(|| format!("cannot use {}", path.display()))?;
        if let Some(gateway) = &self.gateway_data {
            // The large cache, and the office's copies in it, are the gateway's own peer's.
            file = file
                .or(Self { cache: None, cache_folder: None, weight: None, ..read(gateway)? }, data);
        }
        Ok(self.or(file, data))
    }

    fn or(self, file: Self, data: &Path) -> Self {
        Self {
            cache: self.cache.or(file.cache),
            cache_folder: self.cache_folder.or(file.cache_folder.map(|folder| data.join(folder))),
            weight: self.weight.or(file.weight),
            switch: self.switch.or(file.switch),
            computer: self.computer.or(file.computer),
            auto_warm: self.auto_warm.or(file.auto_warm),
            list_ahead: self.list_ahead.or(file.list_ahead),
            lan_first: self.lan_first.or(file.lan_first),
            wait_for_hub: self.wait_for_hub.or(file.wait_for_hub),
            passthrough: self.passthrough.or(file.passthrough),
            upload_limit: self.upload_limit.or(file.upload_limit),
            background_limit: self.background_limit.or(file.background_limit),
            threads: self.threads.or(file.threads),
            gateway_data: self.gateway_data,
            drive: if self.drive == Default::default() { file.drive } else { self.drive },
        }
    }
}

fn read(path: &Path) -> Result<Settings> {
    parse(read_bytes(path)?, path)
}

fn read_bytes(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        file => _ = file?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?,
    }
    Ok(bytes)
}

fn parse(bytes: Vec<u8>, path: &Path) -> Result<Settings> {
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "it is over 1 MiB, so it is not a settings file");
    let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    let table: toml::Table = text.context("it is not UTF-8 text; save it as UTF-8")?.parse()?;
    let mut table = with_plain_keys(table)?;
    let drive = table.get_mut("drive").and_then(toml::Value::as_table_mut);
    if drive.and_then(|it| it.remove("resend_wait_seconds")).is_some() {
        tracing::warn!("resend-wait-seconds does nothing now; remove it from {}", path.display());
    }
    Ok(table.try_into()?)
}

/// `Auto-Warm` and `auto_warm` are one setting.
fn with_plain_keys(table: toml::Table) -> Result<toml::Table> {
    let mut plain = toml::Table::new();
    for (key, mut value) in table {
        if let toml::Value::Table(inner) = value {
            value = with_plain_keys(inner)?.into();
        }
        let earlier = plain.insert(key.to_lowercase().replace('-', "_"), value);
        ensure!(earlier.is_none(), "it sets {key:?} twice");
    }
    Ok(plain)
}

fn cache_size(text: &str) -> Result<u64, String> {
    match typed::size(text)? {
        ..MIN_CACHE_BYTES => {
            Err(format!("a cache of {text:?} is too small; give a unit, as in 200GiB"))
        }
        bytes => Ok(bytes),
    }
}

fn waiting_level(text: &str) -> Result<WaitForHub, String> {
    match text.trim().to_lowercase().as_str() {
        "off" | "false" | "no" => Ok(WaitForHub::Off),
        "saves" => Ok(WaitForHub::Saves),
        "all" | "on" | "true" | "yes" => Ok(WaitForHub::All),
        _ => Err(format!("{text:?} is not off, saves or all")),
    }
}

fn passed_streams(text: &str) -> Result<PassedStreams, String> {
    match text.trim().to_lowercase().as_str() {
        "off" | "false" | "no" => Ok(PassedStreams::Off),
        "fast" | "on" | "true" | "yes" => Ok(PassedStreams::Fast),
        "all" => Ok(PassedStreams::All),
        _ => Err(format!("{text:?} is not off, fast or all")),
    }
}

/// No shell has seen a folder that is named in the file, in a service's unit or after `=`.
pub fn at_home(folder: PathBuf) -> Result<PathBuf, String> {
    if !folder.as_os_str().as_encoded_bytes().starts_with(b"~") {
        return Ok(folder);
    }
    let home = std::env::home_dir().zip(folder.strip_prefix("~").ok());
    home.map(|(home, rest)| home.join(rest))
        .ok_or_else(|| format!("cannot tell whose home {folder:?} is in; give the whole path"))
}

/// A value in the file is read just as the same text after its flag would be.
fn as_typed<'a, D: Deserializer<'a>, T>(
    value: D,
    parse: fn(&str) -> Result<T, String>,
) -> Result<Option<T>, D::Error> {
    let value = toml::Value::deserialize(value)?;
    parse(&value.as_str().map_or_else(|| value.to_string(), String::from))
        .map(Some)
        .map_err(Error::custom)
}

fn cache_in_file<'a, D: Deserializer<'a>>(value: D) -> Result<Option<u64>, D::Error> {
    as_typed(value, cache_size)
}

fn waiting_in_file<'a, D: Deserializer<'a>>(value: D) -> Result<Option<WaitForHub>, D::Error> {
    as_typed(value, waiting_level)
}

fn passed_in_file<'a, D: Deserializer<'a>>(value: D) -> Result<Option<PassedStreams>, D::Error> {
    as_typed(value, passed_streams)
}

fn folder_in_file<'a, D: Deserializer<'a>>(value: D) -> Result<Option<PathBuf>, D::Error> {
    at_home(PathBuf::deserialize(value)?).map(Some).map_err(Error::custom)
}

fn rate_in_file<'a, D: Deserializer<'a>>(value: D) -> Result<Option<u64>, D::Error> {
    as_typed(value, typed::bits_per_second)
}

fn number_in_file<'a, D: Deserializer<'a>, T: FromStr>(value: D) -> Result<Option<T>, D::Error> {
    as_typed(value, |text| {
        text.trim().parse().map_err(|_| format!("{text:?} is not a whole number in range"))
    })
}

fn switch_in_file<'a, D: Deserializer<'a>>(value: D) -> Result<Option<bool>, D::Error> {
    as_typed(value, |text| match text.trim().to_lowercase().as_str() {
        "on" | "true" | "yes" | "1" => Ok(true),
        "off" | "false" | "no" | "0" => Ok(false),
        _ => Err(format!("{text:?} is neither on nor off")),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn from_file(flags: Settings, text: impl AsRef<[u8]>) -> Result<Settings, String> {
        let data = tempfile::tempdir().unwrap();
        std::fs::write(Settings::file_in(data.path()), text).unwrap();
        flags.or_file_in(data.path()).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn a_file_saved_on_windows_works_and_flags_come_first() {
        let text = "\u{feff}Cache = '2 gib'\r\nauto-warm = \"OFF\"\r\nweight = 3\r\n[Drive]\r\nshells = ['nu']\r\n";
        let settings =
            from_file(Settings { weight: Some(0), ..Settings::default() }, text).unwrap();
        assert_eq!(
            (settings.cache, settings.auto_warm, settings.weight),
            (Some(2 << 30), Some(false), Some(0))
        );
        assert_eq!(settings.drive.shells, ["nu"]);
    }

    #[test]
    fn a_setting_that_has_gone_stops_no_mount() {
        let settings = from_file(Settings::default(), "[drive]\nResend-Wait-Seconds = 60");
        assert_eq!(settings, Ok(Settings::default()));
    }

    #[test]
    fn a_tilde_stands_for_the_home_folder() {
        let settings = from_file(Settings::default(), "cache_folder = '~/fast/~cache'").unwrap();
        assert_eq!(settings.cache_folder, std::env::home_dir().map(|it| it.join("fast/~cache")));
    }

    #[test]
    fn a_bad_setting_is_named_with_its_cause() {
        for (text, expected) in [
            (&b"cahce = '2GiB'"[..], "unknown field `cahce`"),
            (b"cache = 200", "give a unit"),
            (b"upload_limit = 'fast'", "upload_limit"),
            (b"threads = 0", "threads"),
            (b"cache_folder = '~ana/cache'", "give the whole path"),
            (b"weight = 1\nWeight = 2", "twice"),
            (b"\xff\xfec\0", "save it as UTF-8"),
        ] {
            let error = from_file(Settings::default(), text).unwrap_err();
            assert!(error.contains(expected) && error.contains(FILE_NAME), "{error}");
        }
    }
}
