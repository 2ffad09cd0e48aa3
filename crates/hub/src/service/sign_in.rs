//! Sign-in codes that have been given out and not used.
//!
//! They are only in the memory of the leader that made them. So a restart or a change of leader
//! loses unused codes, and nothing can bring back a used one.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rushes_hub_api::{Pass, SignInCode};

/// A machine's further codes end the one of its codes that would expire first.
const MAX_CODES_PER_MACHINE: usize = 64;

#[derive(Default)]
pub(super) struct OpenCodes(Mutex<HashMap<SignInCode, (Instant, Pass)>>);

impl OpenCodes {
    pub fn issue(&self, now: Instant, pass: Pass, term: Duration) -> SignInCode {
        let mut open = self.0.lock();
        open.retain(|_, (expires, _)| *expires > now);
        let own = || open.iter().filter(|(_, (_, other))| other.machine == pass.machine);
        if own().count() >= MAX_CODES_PER_MACHINE
            && let Some((&first, _)) = own().min_by_key(|(_, (expires, _))| *expires)
        {
            open.remove(&first);
        }
        let code = SignInCode::generate();
        open.insert(code, (now + term, pass));
        code
    }

    pub fn redeem(&self, now: Instant, code: SignInCode) -> Option<Pass> {
        self.0.lock().remove(&code).filter(|(expires, _)| *expires > now).map(|(_, pass)| pass)
    }
}

#[cfg(test)]
mod tests {
    use rushes_format::MachineId;

    use super::*;

    #[test]
    fn a_code_works_once_and_in_its_time() {
        let (codes, now, term) = (OpenCodes::default(), Instant::now(), Duration::from_secs(60));
        let pass = Pass { user: None, machine: MachineId(1), sign_outs: 0 };
        let [used, late] = [(); 2].map(|()| codes.issue(now, pass.clone(), term));
        assert_eq!(codes.redeem(now, used.to_string().parse().unwrap()), Some(pass));
        assert_eq!(codes.redeem(now, used), None);
        assert_eq!(codes.redeem(now + term, late), None);
    }
}
