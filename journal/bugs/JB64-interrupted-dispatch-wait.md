# JB64: an interrupt in `DispatchHandle::WaitFor` fails no step

## Found by

Independent testing of the fixes of JB61 and JB62.

## Symptom

In C++, `check_interrupt` threw in that wait, and the rank restarted its pass. Its calls then paired with the peer's later ones.

## Cause

The wait had no handler for an interrupt. Unwinding discarded the handle, which fails no step.

## Fix

The wait cancels its step, as that of `Client::Dispatch` does. A timeout still leaves the handle open.

## Cost

The handle cannot be used after such an interrupt.

## Test

`ClientTest.CancelsStepOnInterruptInTheWaitOfADispatchHandle`.
