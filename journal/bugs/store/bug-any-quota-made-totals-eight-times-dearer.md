# Any quota made the totals eight times dearer

**Found by** a model, from reading.

**How it showed.** It was not seen to stop anything. A round of the roll-up costs a transaction for each pair of partitions, and one quota anywhere raised every busy partition from a round every 2 s to four a second. With 64 partitions that allows 16,000 transactions a second.

**Cause.** The pace served the promise on how far a quota is overshot, whether or not any was near its limit.

**Fix.** A quick round takes only the amounts that are over a 65,536th of what some quota above has left. A leader finds that in the background for its busy directories. While it does not know, as after any news of a quota, every amount is urgent.

**Test.** `TestAQuotaThatIsFarFromFullCostsNoQuickRounds`.

**Left.** The usual round still costs a transaction for each pair of partitions that has something to carry.
