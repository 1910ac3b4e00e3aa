# A task that returned `Err` through an alias succeeded

**Found** by independent testing of the clients.

**How it showed.** A task declared `-> CookResult<()>` succeeded with the value `{"Err": ...}`. Its outputs were published, it was not retried, and its result was reused.

**Cause.** The macro took a type for a `Result` only if its last name was spelt so.

**Fix.** The compiler decides. An inherent constant on `KindOf<Result<T, E>>` hides a trait's constant of the same name, and that constant picks the implementation of `Returned`, which names the joined type. Dispatch by method would have failed the task too, but could not have named that type in the signature.

**Cost.** A module must be rebuilt to get the fix, and then has new keys, so none of its wrong results is reused. A node cannot mend an old module, since `{"Err": ...}` is also how an enum of the user's may encode.

**Test.** `an_error_fails_its_task_under_any_alias`.
