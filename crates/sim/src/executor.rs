//! Runs tasks on one thread in virtual time, in an order that depends only on the seed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::report::{Promise, Report, Violation};

/// A run that needs more than this is stuck in a loop.
const MAX_STEPS: u64 = 20_000_000;

/// The life of a process. Once it has ended, its tasks never run again.
#[derive(Clone, Default)]
pub struct Life(Rc<Cell<bool>>);

impl Life {
    pub fn end(&self) {
        self.0.set(true);
    }

    pub fn has_ended(&self) -> bool {
        self.0.get()
    }
}

struct Task {
    life: Life,
    future: Pin<Box<dyn Future<Output = ()>>>,
}

/// The clock, the dice and the verdict of one run.
pub struct Executor {
    now: Cell<Duration>,
    /// By time, then by order of arrival.
    tasks: RefCell<BTreeMap<(Duration, u64), Task>>,
    arrivals: Cell<u64>,
    /// Set by the running task just before it yields.
    nap: Cell<Duration>,
    dice: RefCell<SmallRng>,
    is_tracing: bool,
    report: RefCell<Report>,
}

/// Prints a line of the run's story, if it is being traced.
macro_rules! trace {
    ($executor:expr, $($format:tt)*) => {
        if $executor.is_tracing() {
            println!("{:9.3} {}", $executor.now().as_secs_f64(), format_args!($($format)*));
        }
    };
}
pub(crate) use trace;

impl Executor {
    pub fn new(seed: u64, is_tracing: bool) -> Self {
        Self {
            now: Cell::default(),
            tasks: RefCell::default(),
            arrivals: Cell::default(),
            nap: Cell::default(),
            dice: RefCell::new(SmallRng::seed_from_u64(seed)),
            is_tracing,
            report: RefCell::default(),
        }
    }

    /// Runs until `main` ends or a promise is broken, and then drops every task.
    pub fn run(&self, main: impl Future<Output = ()> + 'static) -> Report {
        let whole = Life::default();
        let ending = whole.clone();
        self.spawn(&whole, async move {
            main.await;
            ending.end();
        });
        while !whole.has_ended() && self.report.borrow().violation.is_none() {
            let next = self.tasks.borrow_mut().pop_first();
            let ((at, _), mut task) = next.expect("the main task is waiting");
            self.now.set(at);
            let mut context = Context::from_waker(Waker::noop());
            if !task.life.has_ended() && task.future.as_mut().poll(&mut context).is_pending() {
                self.schedule(self.nap.get(), task);
            }
            if self.arrivals.get() > MAX_STEPS {
                self.fail(Promise::Progress, "the run never settled".into());
            }
        }
        drop(self.tasks.take());
        let mut report = self.report.take();
        report.counts.insert("steps", self.arrivals.get());
        report
    }

    pub fn spawn(&self, life: &Life, future: impl Future<Output = ()> + 'static) {
        self.schedule(Duration::ZERO, Task { life: life.clone(), future: Box::pin(future) });
    }

    fn schedule(&self, delay: Duration, task: Task) {
        self.arrivals.set(self.arrivals.get() + 1);
        self.tasks.borrow_mut().insert((self.now() + delay, self.arrivals.get()), task);
    }

    pub fn now(&self) -> Duration {
        self.now.get()
    }

    pub async fn sleep(&self, span: Duration) {
        let mut has_slept = false;
        std::future::poll_fn(|_| {
            self.nap.set(span);
            if std::mem::replace(&mut has_slept, true) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
    }

    pub async fn pause_ms(&self, range: Range<u64>) {
        let microseconds = self.between(range.start * 1000..range.end * 1000);
        self.sleep(Duration::from_micros(microseconds)).await;
    }

    /// Looks less and less often, so that a long wait takes few steps.
    pub async fn wait_until(&self, mut is_done: impl FnMut() -> bool) {
        let mut longest_ms = 2;
        while !is_done() {
            self.pause_ms(1..longest_ms).await;
            longest_ms = (longest_ms + longest_ms / 2).min(200);
        }
    }

    pub fn between(&self, range: Range<u64>) -> u64 {
        self.dice.borrow_mut().random_range(range)
    }

    pub fn chance(&self, probability: f64) -> bool {
        self.dice.borrow_mut().random_bool(probability)
    }

    pub fn pick<'a, T>(&self, options: &'a [T]) -> &'a T {
        &options[self.between(0..options.len() as u64) as usize]
    }

    pub fn is_tracing(&self) -> bool {
        self.is_tracing
    }

    /// Counts something that happened, so that a report shows what its runs really covered.
    pub fn count(&self, what: &'static str) {
        *self.report.borrow_mut().counts.entry(what).or_default() += 1;
    }

    /// Only the first failure is kept: the rest follow from it.
    pub fn fail(&self, promise: Promise, detail: String) {
        trace!(self, "BROKEN {promise}: {detail}");
        self.report.borrow_mut().violation.get_or_insert(Violation { promise, detail });
    }

    pub fn check(&self, promise: Promise, verdict: Result<(), String>) {
        if let Err(detail) = verdict {
            self.fail(promise, detail);
        }
    }
}
