"""Logs in to the admin site, makes a group, gives it a member and deletes it."""

import django
from django.apps import apps
from django.test import Client

django.setup()
User, Group, Permission = (apps.get_model("auth", name) for name in ["User", "Group", "Permission"])
user = User.objects.create_superuser("root", password="secret")
client = Client()


def visit(page, form=None):
    url = "/admin/" + page
    answer = client.post(url, form) if form else client.get(url)
    assert answer.status_code == (302 if form else 200), (page, answer.content)


visit("login/", {"username": "root", "password": "secret"})
visit("auth/group/add/", {"name": "staff", "permissions": [each.pk for each in Permission.objects.all()[:3]]})
group = Group.objects.get()
user.groups.add(group)
for page in ["", "auth/user/?q=ro", f"auth/user/?groups__id__exact={group.pk}", f"auth/user/{user.pk}/change/"]:
    visit(page)
visit(f"auth/group/{group.pk}/history/")
print(group.permissions.count(), user.groups.count())
visit(f"auth/group/{group.pk}/delete/", {"post": "yes"})
print(user.groups.count(), user.logentry_set.count())
