# The manual's way to replace two dead members was refused

Two independent testers of the operator's tools, both models, met it. With f = 1 and two members replaced at once, the new servers refused the `declare` that the manual prescribed, and `apply` waited for ever.

Such a change needs `apply --skip-copy` first, as `apply` itself advises. The manual named that flag only for adding or removing a group, and now names this case too. The tester's script passes with the flag. No code changed, so it cost nothing.
