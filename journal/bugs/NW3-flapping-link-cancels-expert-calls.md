# NW3: a flapping link cancels every long expert call

## Found by

Independent testing of the core.

## Symptom

With one link flapping every few seconds, a step whose expert call took longer never finished.

## Cause

Each failure and each return of a link started an epoch, and an epoch voids all expert requests.

## Fix

`LinkDamper` holds a link down from its second failure within 5 minutes, for 10 s up to 2 minutes. The link states carry that, and the root omits the
link unless the members need it. A failure of a machine does not count against its links. A link that keeps crossing 25% of its rate is damped alike.

## Failed attempts

A hold-down in the connector was rejected unbuilt: it would keep a machine out after its outage. So was keeping expert requests across epochs, for
the risk of counting a term twice; NW42 later needed it.

## Cost

A repaired link returns up to 2 minutes late. Two bytes in each link state.

## Test

`FlappingTest`. `HistoryTest.KeepsOnlyLatestEvents` now fails four links once each, since one link's four failures no longer make eight epochs.
